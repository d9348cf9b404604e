//! Whatever workers say, a request's commands open and close each attempt once.

use bytes::Bytes;

use super::request::{Rig, SECOND, at_pace, began};
use super::*;
use quillpath_core::model::Seed;
use quillpath_core::wire::{EngineResponse, Update};

fn any_input(rng: &mut fastrand::Rng, id: AttemptId, is_engine: bool) -> Input {
    let (content_type, sources) = Default::default();
    let response = EngineResponse { status: 500, content_type: String::new(), body: Bytes::new() };
    let update = match (rng.u32(..20), is_engine) {
        (0, _) => return Input::LinkLost(id),
        (1, _) => return Input::Overrun(id),
        (2, _) => Update::Failed,
        (3, _) => Update::Refused(at_pace(1.0).into()),
        (4, _) => Update::Lagging(20 * SECOND),
        (5, _) => Update::NeedTokens,
        (6, _) => Update::Progress(rng.u32(..3) * SECOND),
        (7, true) => Update::EngineError(response),
        (8, true) => Update::Declined(response),
        (9, true) => Update::RelayHead { status: 200, content_type, sources },
        (10, true) => Update::RelayEnd(Bytes::new()),
        (_, true) => Update::Stalled { may_be_cause: rng.u32(..4) == 0 },
        (7..12, false) => began(Duration::ZERO),
        (_, false) => Update::Tokens(vec![Seed([0; 32]).token(1)]),
    };
    Input::Update(id, update)
}

/// The driver checks the commands.
#[test]
fn no_news_leaves_an_attempt_open_or_closes_one_twice() {
    let mut most_open = [0, 0];
    for seed in 0..2000 {
        let (mut rng, mut rig) = (fastrand::Rng::with_seed(seed), Rig::new(6));
        let (is_engine, is_streamed) = (rng.bool(), rng.bool());
        rig.report_all(&Load { offer: is_engine.then(Arc::default), ..at_pace(1.0) });
        let (rank, share, extra_wait, needs) = Default::default();
        let demands = Demands { rank, share, extra_wait, output: 0..6, is_streamed, needs };
        let (mut driver, router) = (Driver::new(Time::ZERO, demands), &mut rig.router);
        let mut paces = fastrand::Rng::with_seed(seed);
        for _ in 0..rng.u32(1..40) {
            let input = match rng.choice(&driver.open).filter(|_| rng.u32(..5) > 0) {
                Some(&id) => any_input(&mut rng, id, is_engine),
                None => {
                    router.now = router.now.max(driver.wake_at());
                    Input::Timer
                }
            };
            if !is_engine {
                router.pool.report(router.now, Slot(paces.u32(..6)), at_pace(0.1 + paces.f32()));
            }
            let action = driver.take(input, router);
            most_open[usize::from(is_engine)] =
                driver.open.len().max(most_open[usize::from(is_engine)]);
            if driver.is_finished() || matches!(action, Action::Refuse(_)) {
                break;
            }
        }
        driver.abandon();
        driver.obey();
        assert_eq!(driver.open, [], "seed {seed}");
    }
    assert!(most_open[0] >= 2 && most_open[1] == 4, "{most_open:?}");
}

#[test]
fn a_request_whose_key_no_longer_admits_it_starts_nothing_until_its_answer_has_begun() {
    for has_begun in [false, true] {
        let mut rig = Rig::new(2);
        rig.start(Cue::Timer);
        has_begun.then(|| rig.step(Cue::Update(began(Duration::ZERO))));
        rig.router.is_admitted = false;
        match rig.step(Cue::LinkLost) {
            Action::Start(_) => assert!(has_begun),
            Action::Refuse(Refusal::Held(Obstacle::NoWorker)) => assert!(!has_begun),
            _ => panic!("it neither went on nor ended"),
        }
        assert_eq!(rig.request.cancelled.len(), 1);
    }
}
