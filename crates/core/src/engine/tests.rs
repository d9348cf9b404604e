use std::time::Duration;

use super::*;
use crate::Time;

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
        pulse.checked(at(answered), true);
        assert_eq!(pulse.silent_since(at(answered + 1001)), None);
    }
    assert_eq!(pulse.silent_since(at(12_000)), Some(at(9008)));
}

#[test]
fn a_silent_scheduler_has_hung_unless_it_has_long_work_or_may_be_decoding() {
    for (given_s, may_decode_unseen, is_alive) in
        [(0, false, false), (1, false, true), (0, true, true)]
    {
        let mut pulse = Pulse::new(at(0), true);
        pulse.checked(at(0), true);
        pulse.expect(Duration::from_secs(given_s), may_decode_unseen);
        pulse.checked(at(3500), true);
        assert_eq!(pulse.silent_since(at(3500)).is_none(), is_alive);
        assert_eq!(pulse.has_published(at(3500)), given_s > 0);
        pulse.stepped(at(4000));
        assert!(pulse.has_published(at(4000)) && pulse.silent_since(at(4000)).is_none());
    }
}
