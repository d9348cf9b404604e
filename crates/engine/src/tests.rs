use std::time::Duration;

use super::*;
use quillpath_core::Time;

fn at(millis: u64) -> Time {
    Time::ZERO + Duration::from_millis(millis)
}

#[test]
fn the_alarm_names_a_lasting_disagreement_and_clears() {
    let counts = |prompt, cached| Counts { prompt, cached: Some(cached) };
    for (ours, engine, cause) in [
        (counts(4000, 0), counts(4007, 3968), Cause::PromptLength),
        (counts(4000, 0), counts(4000, 3968), Cause::UnforeseenHits),
        (counts(4000, 3968), counts(4000, 0), Cause::MissedHits),
    ] {
        let mut alarm = Alarm::default();
        for seen in 0..8 {
            assert_eq!(alarm.raised(), None, "after {seen}");
            alarm.compare(ours, engine);
        }
        assert_eq!(alarm.raised(), Some(cause));
        (0..16).for_each(|_| assert_eq!(alarm.compare(counts(256, 256), counts(256, 224)), None));
        assert_eq!(alarm.raised(), None);
    }
}

#[test]
fn health_checks_that_each_take_a_second_leave_no_gap() {
    let mut pulse = Pulse::new(at(0), false);
    for answered in (1000..10_000).step_by(1001) {
        [answered - 500, answered].into_iter().for_each(|it| pulse.tick(at(it), true));
        pulse.checked(at(answered - 1000), at(answered), true);
        assert!(pulse.is_answering(at(answered + 1001)));
    }
    assert!(pulse.is_answering(at(11_007)) && !pulse.is_answering(at(11_008)));
}
