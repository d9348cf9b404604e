//! Jobs that could wait for too long: in a crowd, for a peer, behind one another and for memory.

use super::*;

impl Fleet {
    fn send_as(&mut self, priority: Priority, tenant: &str, parts: &[(u32, u32)]) -> usize {
        self.standing.priority = priority;
        self.send(0, tenant, &prompt(parts), 0, Plan::default())
    }

    /// The one worker keeps its answers, and so their pins, for half a minute.
    fn with_slow_answers(blocks: usize) -> Self {
        let mut fleet = Self::new(1, blocks);
        fleet.workers[0].decode_pace = Some(0.1);
        fleet
    }
}

#[test]
fn a_crowd_is_answered_a_few_at_a_time_wherever_its_prompt_ends() {
    for tokens in [4_096, 4_097] {
        let (mut fleet, mut most) = (Fleet::new(1, 200_000), 0);
        for _ in 0..50 {
            fleet.send_as(Priority::Interactive, "acme", &[(1, tokens)]);
        }
        let worker = &mut fleet.workers[0];
        while worker.jobs() > 0 {
            fleet.now += Duration::from_millis(1);
            worker.poll(fleet.now);
            let is_answer = |it: &Output| matches!(it, Output::Update(_, Update::Began { .. }));
            most = most.max(worker.take_outputs().filter(is_answer).count());
        }
        assert!((1..=2).contains(&most), "{most} at once, with {tokens} tokens");
    }
}

#[test]
fn a_worker_reports_reading_only_when_it_does_much_of_it() {
    for (gap_ms, is_busy) in [(100, false), (2, true)] {
        let mut fleet = Fleet::warm(1, &prompt(&[(1, 100_000)]));
        for _ in 0..400 {
            fleet.now += Duration::from_millis(gap_ms);
            fleet.send(0, "acme", &prompt(&[(1, 100_000)]), 96, Plan::default());
            fleet.workers[0].router_lost(fleet.now, ROUTER);
            fleet.requests.clear();
        }
        let reading = fleet.workers[0].load(fleet.now).reading;
        assert!(if is_busy { reading > 1.0 } else { reading == 0.0 }, "{reading}");
    }
}

#[test]
fn a_slow_peer_costs_at_most_three_seconds_more_than_the_store() {
    let prompt = prompt(&[(1, 240_000)]);
    let mut fleet = Fleet::new(5, 200_000);
    fleet.send(0, "acme", &prompt, 0, Plan::default());
    fleet.run_for(Duration::from_secs(20));
    for (to, speed) in [(1, 0.01), (2, 0.1), (3, 0.25), (4, 0.4)] {
        fleet.workers[0].set_speed(speed);
        let (wait, _) = fleet.ask(to, &prompt, 0, from_peer(0, 15_000));
        assert!(wait < 3.2 + 3.1, "{wait} s at a speed of {speed}");
    }
}

#[test]
fn a_peer_is_followed_while_it_computes_and_that_time_is_the_jobs_own() {
    let (mut fleet, prompt) = (Fleet::warm(2, &prompt(&[(1, 6_000)])), &[(1, 6_000), (2, 120_000)]);
    fleet.send_as(Priority::Interactive, "acme", prompt);
    let id = fleet.send(1, "acme", &super::prompt(prompt), 0, from_peer(0, 375));
    assert_eq!(fleet.outcome(id).1.peer, 126_000);
    assert_near(fleet.requests[id].own.as_secs_f32(), 8.0);
}

#[test]
fn an_accepted_answer_lends_its_priority_only_for_the_blocks_that_it_shares() {
    let mut fleet = Fleet::new(1, 200_000);
    fleet.send_as(Priority::Batch, "acme", &[(1, 32), (2, 100_000)]);
    fleet.send_as(Priority::Accepted, "acme", &[(1, 32), (3, 500)]);
    fleet.run_for(Duration::from_millis(100));
    let id = fleet.send_as(Priority::Interactive, "globex", &[(4, 300)]);
    assert!(fleet.outcome(id).0 < 0.05);
}

#[test]
fn an_accepted_answer_stays_ahead_of_new_work_when_an_older_job_takes_over_its_blocks() {
    let (mut fleet, shared) = (Fleet::new(1, 200_000), prompt(&[(1, 30_000)]));
    // Its order is the first of all, and reaches the worker last.
    let batch = fleet.send_as(Priority::Batch, "acme", &[(1, 30_000)]);
    let late = fleet.workers[0].jobs.remove(batch);
    fleet.send_as(Priority::Interactive, "globex", &[(2, 15_000)]);
    fleet.standing.priority = Priority::Accepted;
    let id = fleet.send(0, "acme", &shared, 0, Plan::default());
    fleet.workers[0].jobs.insert(0, late);
    assert_near(fleet.outcome(id).0, 2.0);
}

#[test]
fn a_job_tells_its_router_when_more_urgent_work_comes_before_it() {
    assert_eq!(overtaken(Priority::Interactive, Duration::ZERO, Priority::Displaced), [(0, 9)]);
}

#[test]
fn a_job_that_has_begun_stays_where_it_is_behind_ordinary_requests() {
    let begun = Duration::from_millis(700);
    assert_eq!(overtaken(Priority::Interactive, begun, Priority::Interactive), []);
    assert_eq!(overtaken(Priority::Interactive, begun, Priority::Displaced).len(), 1);
}

/// Which of a small job and a later, large one say that they are overtaken, and by how many seconds.
fn overtaken(small: Priority, lead: Duration, large: Priority) -> Vec<(usize, u64)> {
    let mut fleet = Fleet::new(1, 200_000);
    fleet.send_as(small, "acme", &[(1, 15_000)]);
    if !lead.is_zero() {
        fleet.run_for(lead);
    }
    fleet.send_as(large, "globex", &[(2, 150_000)]);
    let worker = &mut fleet.workers[0];
    // The store has its head start first.
    for millis in [0, 450, 500] {
        worker.poll(fleet.now + Duration::from_millis(millis));
    }
    let overtaken = worker.take_outputs().filter_map(|it| match it {
        Output::Update((_, id), Update::Overtaken(wait)) => Some((id.0 as usize, wait.as_secs())),
        _ => None,
    });
    overtaken.collect()
}

#[test]
fn an_accepted_answer_is_not_turned_away_from_memory_that_new_work_would_get() {
    let mut fleet = Fleet::with_slow_answers(1_000);
    fleet.send_as(Priority::Interactive, "acme", &[(1, 12_000)]);
    fleet.run_for(Duration::from_secs(1));
    fleet.workers[0].router_lost(fleet.now, ROUTER);
    // The stream's blocks are held, and only this job's are pinned.
    fleet.send_as(Priority::Interactive, "globex", &[(2, 4_000)]);
    let stream = fleet.send_as(Priority::Accepted, "acme", &[(1, 12_000)]);
    fleet.run_for(Duration::from_secs(1));
    assert!(fleet.requests[stream].first_token.is_some());
}

#[test]
fn a_job_needs_room_only_for_the_blocks_that_no_other_has_pinned() {
    let mut fleet = Fleet::with_slow_answers(1_000);
    fleet.standing.is_heavy = true;
    fleet.send_as(Priority::Interactive, "acme", &[(1, 15_500)]);
    fleet.run_for(Duration::from_secs(2));
    let ids = [15_500, 15_600].map(|it| fleet.send_as(Priority::Interactive, "acme", &[(1, it)]));
    fleet.run_for(Duration::from_secs(1));
    assert_eq!(ids.map(|id| fleet.requests[id].was_refused), [false, true]);
}

#[test]
fn accepted_answers_share_a_pinned_prompt_that_has_overfilled_the_memory() {
    let mut fleet = Fleet::with_slow_answers(1_000);
    fleet.send_as(Priority::Interactive, "globex", &[(2, 9_600)]);
    fleet.send_as(Priority::Accepted, "acme", &[(1, 9_600)]);
    fleet.run_for(Duration::from_secs(2));
    let ids = [1, 3].map(|it| fleet.send_as(Priority::Accepted, "acme", &[(it, 9_600)]));
    fleet.run_for(Duration::from_secs(1));
    assert_eq!(ids.map(|id| fleet.requests[id].was_refused), [false, true]);
    assert!(fleet.requests[ids[0]].first_token.is_some());
}

#[test]
fn a_slow_peer_costs_three_seconds_only_once_where_prompts_branch() {
    let (short, long) = (prompt(&[(1, 40_000), (2, 1)]), prompt(&[(1, 240_000)]));
    let mut fleet = Fleet::new(2, 200_000);
    fleet.send(0, "acme", &long, 0, Plan::default());
    fleet.run_for(Duration::from_secs(20));
    fleet.workers[0].set_speed(0.01);
    fleet.send(1, "acme", &short, 0, from_peer(0, 2_500));
    let (wait, _) = fleet.ask(1, &long, 0, from_peer(0, 15_000));
    assert!(wait < 3.2 + 3.1, "slow_peer_is_paid_at_each_branch: {wait} s");
}

#[test]
fn a_slow_peer_is_not_paid_again_when_an_older_job_takes_over() {
    let (short, long) = (prompt(&[(1, 40_000), (2, 1)]), prompt(&[(1, 240_000)]));
    let mut fleet = Fleet::new(2, 200_000);
    fleet.send(0, "acme", &long, 0, Plan::default());
    fleet.run_for(Duration::from_secs(20));
    fleet.workers[0].set_speed(0.01);
    fleet.send(1, "acme", &short, 0, from_peer(0, 2_500));
    let mut older = fleet.workers[1].jobs.remove(0);
    let id = fleet.send(1, "acme", &long, 0, from_peer(0, 15_000));
    fleet.run_for(Duration::from_millis(2_500));
    older.advance(&mut fleet.workers[1].cache);
    fleet.workers[1].jobs.insert(0, older);
    let (wait, _) = fleet.outcome(id);
    assert!(wait < 3.2 + 3.1, "{wait} s");
}

#[test]
fn accepted_answers_pass_the_memory_by_one_prompt_in_whatever_order_they_come() {
    let long: &[_] = &[(1, 9_600)];
    let (branch, other): (&[_], &[_]) = (&[(1, 9_600), (3, 160)], &[(4, 3_200)]);
    for prompts in [[long, branch, other], [other, long, branch], [branch, other, long]] {
        let mut fleet = Fleet::with_slow_answers(1_000);
        fleet.send_as(Priority::Interactive, "globex", &[(2, 9_600)]);
        for parts in prompts {
            let id = fleet.send_as(Priority::Accepted, "acme", parts);
            fleet.run_for(Duration::from_secs(2));
            assert!(fleet.requests[id].first_token.is_some(), "{parts:?} of {prompts:?}");
        }
        let id = fleet.send_as(Priority::Accepted, "acme", &[(5, 4_800)]);
        fleet.run_for(Duration::from_secs(1));
        assert!(fleet.requests[id].was_refused);
    }
}
