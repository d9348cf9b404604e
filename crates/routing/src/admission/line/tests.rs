use super::*;

const STEP: Duration = Duration::from_millis(10);

fn ask(tenant: u64, cost: f32) -> Ask {
    Ask { tenant: TenantTag(tenant), cost, ..Ask::default() }
}

/// Serves one unit of cost in each step for 8 s, turns first and otherwise in order of arrival.
/// Returns what was shed, with the steps at which it came and went.
fn shed(arrivals: impl Fn(u32) -> Vec<Ask>) -> Vec<(Ask, u32, u32)> {
    let (mut line, mut waiting, mut shed, mut busy) = (Line::default(), vec![], vec![], 0.0);
    for step in 0..800 {
        let now = Time::ZERO + step * STEP;
        waiting.extend(arrivals(step).into_iter().map(|it| (line.join(now, it), it, step)));
        waiting.sort_by_key(|it| !it.1.is_turn);
        if busy <= step as f32 && !waiting.is_empty() {
            let (key, ask, _) = waiting.remove(0);
            line.leave(key);
            line.serve(now, &ask);
            busy = step as f32 + ask.cost;
        }
        for (key, ask, came) in Vec::from_iter(waiting.extract_if(.., |it| line.is_shed(now, it.0)))
        {
            line.leave(key);
            shed.push((ask, came, step));
        }
    }
    shed
}

#[test]
fn a_burst_is_no_overload_however_long_it_takes_to_serve() {
    let count = |step| if step == 0 { 1000 } else { step as usize % 2 };
    assert!(shed(|step| vec![ask(0, 1.0); count(step)]).is_empty());
}

#[test]
fn a_few_cheap_requests_behind_a_slow_step_are_no_overload() {
    let (mut line, mut keys) = (Line::default(), Vec::new());
    for now in (0..20).map(|number| Time::ZERO + 30 * number * STEP) {
        keys.push(line.join(now, ask(0, 0.01)));
        assert!(!keys.iter().any(|&key| line.is_shed(now, key)));
    }
}

#[test]
fn an_overload_sheds_nothing_for_two_seconds_and_then_at_once_from_any_number_of_tenants() {
    for tenants in [1, 7, 600] {
        let shed = shed(|step| vec![ask(u64::from(step) % tenants, 5.0)]);
        assert!(shed.len() > 500 && shed[0].2 >= 200, "{tenants}");
        let mut waits = Vec::from_iter(shed.iter().filter(|it| it.1 > 300).map(|it| it.2 - it.1));
        waits.sort_unstable();
        assert!(waits[waits.len() / 2] < 50, "{tenants}");
    }
}

#[test]
fn a_flood_sheds_neither_its_own_turns_nor_a_quiet_tenants_long_prompts() {
    let shed = shed(|step| {
        let turn = (step % 4 == 0).then_some(Ask { is_turn: true, ..ask(0, 1.0) });
        let long = [ask(1, 60.0); 2].into_iter().filter(|_| step == 400);
        turn.into_iter().chain(long).chain([ask(0, 3.0)]).collect()
    });
    assert!(shed.len() > 400 && shed.iter().all(|it| it.0.cost == 3.0));
}

#[test]
fn turns_that_gather_behind_work_that_was_let_in_are_shed_only_if_that_was_turns() {
    for is_turn in [false, true] {
        let (mut line, mut waiting, mut is_shed) = (Line::default(), Vec::new(), false);
        let (flood, turn) = (Ask { is_turn, ..ask(0, 0.8) }, Ask { is_turn: true, ..ask(0, 0.1) });
        for step in 0..60 {
            let now = Time::ZERO + 20 * step * STEP;
            if step % 5 == 0 {
                line.serve(now, &flood);
            }
            waiting.push((line.join(now, flood), false));
            waiting.extend((step >= 46).then(|| (line.join(now, turn), true)));
            for (key, is_cheap) in
                Vec::from_iter(waiting.extract_if(.., |it| line.is_shed(now, it.0)))
            {
                line.leave(key);
                is_shed |= is_cheap;
            }
        }
        assert_eq!(is_shed, is_turn);
    }
}

#[test]
fn a_long_queue_that_does_not_grow_is_an_overload_only_while_its_tenant_keeps_sending() {
    for (wait_s, keeps_sending, is_shed) in [(6, 1, true), (6, 0, false), (3, 1, false)] {
        let count = |step| if step == 0 { 100 * wait_s } else { keeps_sending };
        assert_eq!(!shed(|step| vec![ask(0, 1.0); count(step)]).is_empty(), is_shed);
    }
}

/// The step at which a growing line sheds, if the workers' queues shorten faster for so many.
fn overload_found_after(draining: u32) -> u32 {
    let (mut line, mut keys) = (Line::default(), Vec::new());
    let sheds = |&step: &u32| {
        let now = Time::ZERO + step * STEP;
        line.beyond.work = 0.2 * draining.saturating_sub(step) as f32;
        keys.push(line.join(now, ask(0, 0.1)));
        keys.iter().any(|&key| line.is_shed(now, key))
    };
    (0..).find(sheds).unwrap()
}

#[test]
fn a_queue_behind_a_woken_routers_requests_is_an_overload_only_once_those_are_served() {
    // All that waits grows from step 500, so nothing may be shed before 700. It is near its peak at 780.
    assert_eq!(overload_found_after(500), 780);
}

#[test]
fn a_router_that_keeps_stalling_does_not_stop_others_shedding_for_ever() {
    assert!(overload_found_after(10_000) <= 1200);
}

#[test]
fn a_tenants_only_request_is_not_shed_beside_a_flood_however_long_it_is() {
    for (open, is_shed) in [(1, false), (3, true)] {
        let shed = shed(|step| match step {
            300 => vec![ask(1, 5000.0 / open as f32); open],
            _ => vec![Ask { weight: 10.0, is_turn: true, ..ask(0, 3.0) }],
        });
        assert_eq!(shed.iter().any(|it| it.0.tenant.0 == 1), is_shed, "{open}");
    }
}

#[test]
fn a_patient_tenants_backlog_does_not_get_anothers_burst_shed() {
    let shed = shed(|step| match step {
        400 => vec![ask(1, 10.0); 40],
        _ => vec![Ask { is_patient: true, ..ask(0, 3.0) }],
    });
    assert!(!shed.is_empty() && shed.iter().all(|it| it.0.is_patient));
}

/// So many other requests join the line ten times a second.
fn sheds_burst_after_flood(others: usize) -> bool {
    let shed = shed(|step| match step {
        ..400 => vec![ask(0, 1.0); 4],
        520 => vec![ask(0, 1.0); 200],
        _ => vec![ask(1, 1.0); others * usize::from(step % 10 == 0)],
    });
    assert!(shed.len() > 1000);
    shed.iter().any(|it| it.1 >= 400)
}

#[test]
fn a_burst_is_not_shed_once_a_flood_has_left_the_line() {
    assert!(!sheds_burst_after_flood(0));
}

#[test]
#[should_panic(expected = "refusals_through_bridges")]
fn a_burst_is_not_shed_after_a_flood_while_other_requests_pass_through_the_line() {
    assert!(!sheds_burst_after_flood(1), "refusals_through_bridges");
}

#[test]
fn a_flood_is_shed_beside_a_far_larger_one() {
    let shed = shed(|_| [vec![ask(0, 1.0); 30], vec![ask(1, 1.0)]].concat());
    assert!(shed.iter().filter(|it| it.0.tenant.0 == 1).count() > 300);
}
