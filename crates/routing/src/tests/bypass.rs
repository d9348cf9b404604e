//! A request that catches up with a bypass, against one that steps for every update.

use bytes::Bytes;

use super::request::{Rig, began};
use super::*;
use quillpath_core::model::Seed;
use quillpath_core::wire::{EngineUsage, TokenSources, Update};

fn streaming(is_engine: bool) -> Rig {
    let (rank, (share, needs, extra_wait)) = (Rank(1), Default::default());
    let demands = Demands { rank, share, extra_wait, output: 0..200, is_streamed: true, needs };
    let mut rig = Rig { request: Driver::new(Time::ZERO, demands), ..Rig::new(2) };
    rig.start(Cue::Timer);
    assert!(rig.request.bypass().is_none(), "the answer has not begun");
    let (content_type, sources) = (String::new(), TokenSources::default());
    let head = Update::RelayHead { status: 200, content_type, sources };
    rig.step(Cue::Update(if is_engine { head } else { began(Duration::from_millis(20)) }));
    rig
}

fn any_update(random: &mut fastrand::Rng, is_engine: bool, rig: &Rig) -> Update {
    let events = Bytes::from_static(b"data: {}\n\n");
    match (is_engine, random.u8(..8)) {
        (_, 0) => Update::Progress((rig.router.now - Time::ZERO).mul_f32(random.f32())),
        (false, _) => {
            let count = random.usize(1..9).min(rig.request.output().len());
            Update::Tokens(vec![Seed([0; 32]).token(0); count])
        }
        (true, 1) => Update::RelayBody(events),
        (true, 2) => {
            let (completion, after_events) = (random.u32(..), Some(1));
            Update::RelayUsage(EngineUsage { prompt: 1, cached: None, completion, after_events })
        }
        (true, _) => {
            let kept = rig.request.trail().len().saturating_sub(random.usize(..4)) as u32;
            let trail = Vec::from_iter((0..random.u8(..6)).map(|_| random.u8(..))).into();
            Update::RelayTraced { events, kept, trail }
        }
    }
}

#[test]
fn catching_up_leaves_a_request_as_its_steps_would() {
    let mut passed = 0;
    for seed in 0..400 {
        let (mut random, is_engine) = (fastrand::Rng::with_seed(seed), seed % 2 == 0);
        let (mut stepped, mut tapped) = (streaming(is_engine), streaming(is_engine));
        let mut bypass = tapped.request.bypass();
        for _ in 0..80 {
            if stepped.request.is_finished() {
                break;
            }
            let now = stepped.router.now + Duration::from_millis(random.u64(..120));
            (stepped.router.now, tapped.router.now) = (now, now);
            let update = any_update(&mut random, is_engine, &stepped);
            let has_answer = !matches!(update, Update::Progress(_) | Update::RelayUsage(_));
            let is_delivered = has_answer && random.u8(..8) > 0;
            let step = |rig: &mut Rig| {
                rig.step(Cue::Update(update.clone()));
                is_delivered.then(|| rig.request.delivered(now));
            };
            step(&mut stepped);
            let open = bypass.as_mut().filter(|it| it.admits(&update));
            let has_passed = open.map(|it| it.note(now, &update, is_delivered)).is_some();
            passed += usize::from(has_passed);
            if has_passed && is_delivered == has_answer && random.u8(..8) > 0 {
                continue;
            }
            bypass.into_iter().for_each(|it| tapped.request.catch_up(it, &mut tapped.router));
            if !has_passed {
                step(&mut tapped);
            }
            let [expected, found] = [&stepped.request, &tapped.request].map(|it| {
                (it.waiting_since(), it.wake_at(), it.output(), it.trail(), it.usage(), &it.open)
            });
            assert_eq!(found, expected, "seed {seed}");
            bypass = tapped.request.bypass();
        }
    }
    assert!(passed > 15_000, "{passed}");
}

#[test]
fn nothing_passes_a_request_that_is_at_two_workers() {
    let mut rig = streaming(false);
    assert!(rig.request.bypass().is_some());
    assert!(matches!(rig.wake(), Action::Start(_)));
    assert!(rig.spares() == 1 && rig.request.bypass().is_none());
}
