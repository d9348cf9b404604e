use super::*;

fn served(isolation: &mut Isolation) -> [bool; 4] {
    claim(isolation, &["default"]);
    [("default", ""), ("acme", ""), ("acme", "salt"), ("globex", "")]
        .map(|(tenant, salt)| isolation.admit(&Namespace::new(tenant, salt)).is_ok())
}

fn claim(isolation: &mut Isolation, names: &[&str]) {
    let (mut ledger, weights) = (Ledger::default(), Claimed::weights("w"));
    names.iter().for_each(|name| ledger.add_claim(&weights, &Claim::of(name)));
    isolation.follow(&ledger, &weights);
    isolation.note_recorded(weights);
}

#[test]
fn the_first_tenant_is_served_only_once_it_alone_is_on_record() {
    let [first, second] = ["0123456789abcdef", "default"].map(|it| Namespace::new(it, ""));
    let mut isolation = Isolation::new(None, None, None, 0);
    isolation.record(SaltCheck::Unproven);
    assert!(matches!(isolation.admit(&first), Err(Barred::Unrecorded(_))));
    claim(&mut isolation, &[first.tenant.as_str()]);
    assert_eq!([&first, &second].map(|it| isolation.admit(it).is_ok()), [true, false]);
    claim(&mut isolation, &[first.tenant.as_str(), "default"]);
    assert_eq!([&first, &second].map(|it| isolation.admit(it).is_ok()), [false, false]);
}

#[test]
fn a_tenant_that_was_served_before_a_pass_ended_keeps_others_out() {
    let mut isolation = Isolation::new(None, None, None, 0);
    isolation.record(SaltCheck::Honoured);
    assert_eq!(isolation.admit(&Namespace::new("0123456789abcdef", "")), Ok(()));
    isolation.record(SaltCheck::Backed);
    assert_eq!(served(&mut isolation), [false; 4]);
}

#[test]
fn only_an_engine_that_passed_its_trial_serves_two_namespaces() {
    for check in SaltCheck::ALL {
        let (keyless, reserved) = match check {
            SaltCheck::Honoured => ([true; 4], [false, true, true, false]),
            _ => ([true, false, false, false], [false, true, false, false]),
        };
        for (name, expected) in [(None, keyless), (Some("acme".into()), reserved)] {
            let mut isolation = Isolation::new(name, None, None, 0);
            isolation.record(check);
            assert_eq!(served(&mut isolation), expected);
        }
    }
}

#[test]
fn a_trial_that_proves_nothing_leaves_a_pass_standing_only_for_the_same_engine() {
    let mut isolation = Isolation::new(None, None, None, 0);
    isolation.record(SaltCheck::Honoured);
    isolation.record(SaltCheck::Unproven);
    assert_eq!(isolation.check(), SaltCheck::Honoured);
    isolation.record(SaltCheck::Pending);
    isolation.record(SaltCheck::Unproven);
    assert_eq!(isolation.check(), SaltCheck::Unproven);
}

#[test]
fn a_cache_that_holds_several_tenants_prompts_serves_nobody_once_its_pass_has_ended() {
    use SaltCheck::*;
    for checks in [
        &[Ignored][..],
        &[Backed],
        &[Pending, Ignored],
        &[Pending, Backed],
        &[Pending, Unproven],
        &[Pending, Honoured, Ignored],
    ] {
        let mut isolation = Isolation::new(None, None, None, 0);
        isolation.record(Honoured);
        assert_eq!(served(&mut isolation), [true; 4]);
        checks.iter().for_each(|&check| isolation.record(check));
        assert_eq!(served(&mut isolation), [false; 4], "{checks:?}");
    }
}

#[test]
fn a_cache_that_holds_only_its_one_tenants_prompts_goes_on_serving_that() {
    let mut isolation = Isolation::new(None, None, None, 0);
    isolation.record(SaltCheck::Honoured);
    assert_eq!(isolation.admit(&Namespace::new("default", "")), Ok(()));
    isolation.record(SaltCheck::Ignored);
    assert_eq!(served(&mut isolation), [true, false, false, false]);
}

#[test]
fn only_an_outage_after_the_last_tenants_request_separates_two_processes() {
    for (is_before, is_after) in [(false, false), (true, false), (false, true)] {
        let mut isolation = Isolation::new(None, None, None, 0);
        isolation.record(SaltCheck::Honoured);
        is_before.then(|| isolation.went_out());
        served(&mut isolation);
        is_after.then(|| isolation.went_out());
        isolation.note(Seen::Unused, Duration::ZERO);
        isolation.record(SaltCheck::Ignored);
        assert_eq!(served(&mut isolation), [is_after, false, false, false]);
    }
}

#[test]
fn a_later_pass_does_not_undo_a_leak() {
    let mut isolation = Isolation::new(None, None, None, 0);
    [SaltCheck::Ignored, SaltCheck::Pending, SaltCheck::Honoured]
        .into_iter()
        .for_each(|check| isolation.record(check));
    assert_eq!(isolation.check(), SaltCheck::Ignored);
}

#[test]
fn a_restart_clears_a_leak_only_if_nothing_lay_behind_the_engine() {
    for is_backed in [false, true] {
        let (mut first, mut ledger) = (Isolation::new(None, None, None, 0), Ledger::default());
        is_backed.then(|| first.note(Seen::Backed, Duration::ZERO));
        first.record(SaltCheck::Honoured);
        served(&mut first);
        first.note(Seen::Leaking, Duration::ZERO);
        first.record(SaltCheck::Ignored);
        ledger.add_claims(&first.take_history(&ledger, Duration::ZERO).unwrap());
        for (seen, is_cleared) in [(Seen::Unused, !is_backed), (Seen::Emptied, true)] {
            let mut next = Isolation::new(None, None, None, 0);
            next.follow(&ledger, &Claimed::default());
            next.went_out();
            next.note(seen, Duration::ZERO);
            next.record(SaltCheck::Honoured);
            assert_eq!(served(&mut next), [is_cleared; 4]);
        }
    }
}
