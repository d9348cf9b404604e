//! One worker's queue, fed by closed loops through a router's door.

use std::time::Duration;

use crate::admission::{Cost, Door, Ticket};
use quillpath_core::TenantTag;
use quillpath_core::Time;
use quillpath_core::scheduler::*;

const PACE: f32 = 15_000.0;
const SLICE_S: f32 = 0.008;
/// With the first, the quiet tenant's jobs are new work. With the second they are turns.
const CONTEXTS: [u32; 2] = [0, 14_000];

fn work(tenant: u64, standing: Standing, seconds: f32) -> Work {
    Work::new(TenantTag(tenant), standing, seconds, PACE)
}

struct Job {
    length: f32,
    weight: f32,
    left: Work,
    ticket: Ticket,
}

/// Tenant 0 is the quiet one. Each job of any other is replaced by its like when it ends.
#[derive(Default)]
struct Server {
    now: Time,
    door: Door,
    jobs: Vec<Job>,
    served: [f32; 3],
    /// The tokens that the quiet tenant has cached.
    context: u32,
}

impl Server {
    fn add(&mut self, tenant: u64, weight: f32, length: f32) -> Work {
        let ticket = self.door.enter(self.now, TenantTag(tenant), weight, false);
        let cached = if tenant == 0 { self.context } else { 0 };
        ticket.price(Cost { cached, computed: (length * PACE) as u32, stored: 0, pace: PACE });
        let (standing, _) = ticket.look(self.now, Priority::Interactive);
        ticket.sent(self.now, 0, None);
        let left = work(tenant, standing, length);
        self.jobs.push(Job { length, weight, left, ticket });
        left
    }

    /// Serves one slice, and returns the job that it ended.
    fn serve(&mut self) -> Option<Work> {
        let index = next(self.jobs.iter().map(|job| job.left).enumerate()).unwrap();
        let seconds = self.jobs[index].left.seconds.min(SLICE_S);
        let time = Duration::from_secs_f32(seconds);
        self.now += time;
        self.jobs.iter_mut().for_each(|job| job.left.waited += time);
        let left = &mut self.jobs[index].left;
        *left = Work {
            waited: left.waited - time,
            ..work(left.tenant.0, left.standing, left.seconds - seconds)
        };
        self.served[left.tenant.0.min(2) as usize] += seconds;
        (left.seconds <= 0.0).then(|| {
            let Job { length, weight, left, ticket } = self.jobs.remove(index);
            drop(ticket);
            if left.tenant.0 > 0 {
                self.add(left.tenant.0, weight, length);
            }
            left
        })
    }

    fn run_for(&mut self, seconds: f32) {
        let end = self.now + Duration::from_secs_f32(seconds);
        while self.now < end {
            self.serve();
        }
    }

    /// What a router would predict for the quiet tenant's job, and what the job then waits.
    fn wait_of(&mut self, length: f32) -> (f32, f32) {
        let backlog = Backlog::new(self.jobs.iter().map(|job| job.left), 0.0);
        let predicted = backlog.outlook(&self.add(0, 1.0, length)).wait;
        let done = std::iter::repeat_with(|| self.serve()).flatten().find(|it| it.tenant.0 == 0);
        (predicted, done.unwrap().waited.as_secs_f32())
    }
}

#[test]
fn a_quiet_tenants_hits_pass_any_number_of_busy_tenants_and_routers_can_tell() {
    assert_short_jobs_pass_busy_tenants(CONTEXTS[1]);
}

#[test]
#[should_panic(expected = "cold_prompt_beside_several_floods: 50 ")]
fn a_quiet_tenants_short_cold_prompts_pass_any_number_of_busy_tenants() {
    assert_short_jobs_pass_busy_tenants(CONTEXTS[0]);
}

fn assert_short_jobs_pass_busy_tenants(context: u32) {
    for (tenants, each) in [(1, 2), (1, 16), (5, 2), (50, 1)] {
        for length in [0.003, 0.02, 0.1, 0.5] {
            let mut server = Server { context, ..Server::default() };
            (0..tenants * each).for_each(|job| _ = server.add(1 + job % tenants, 1.0, length));
            server.run_for(40.0);
            for _ in 0..20 {
                let (predicted, waited) = server.wait_of(0.025);
                assert!(
                    predicted < 0.1 && waited < 0.1,
                    "cold_prompt_beside_several_floods: {tenants} {each} {length} {waited}"
                );
                server.run_for(0.5);
            }
        }
    }
}

#[test]
fn a_quiet_tenants_long_context_passes_busy_tenants_shorter_prompts() {
    for (tenants, each, length) in [(1, 64, 0.003), (1, 12, 0.5), (5, 2, 0.5), (50, 1, 0.1)] {
        let mut server = Server::default();
        (0..tenants * each).for_each(|job| _ = server.add(1 + job % tenants, 1.0, length));
        server.run_for(20.0);
        let (_, waited) = server.wait_of(97_000.0 / PACE);
        assert!(waited < 2.1, "{tenants} {length} {waited}");
    }
}

/// The jobs' labels fade while they wait, and they all come to count as having no length.
#[test]
fn a_quiet_tenants_prompt_passes_a_backlog_that_has_aged_at_a_worker() {
    let busy = Standing { usage: 40.0, ..Standing::default() };
    let aged = Work { waited: Duration::from_secs(60), ..work(1, busy, 0.4) };
    let quiet = work(0, Standing { usage: 10.0, ..Standing::default() }, 2.0);
    let wait = Backlog::new(std::iter::repeat_n(aged, 50), 0.0).outlook(&quiet).wait;
    assert!(wait < 7.0, "patient_tenant_starves_quiet");
}

#[test]
fn busy_tenants_are_served_in_proportion_to_their_weights_whatever_their_lengths() {
    for lengths in [
        [0.003, 0.1],
        [0.1, 0.003],
        [0.02, 0.02],
        [0.3, 0.6],
        [0.6, 0.3],
        [0.3, 0.3],
        [0.02, 0.5],
        [0.5, 0.02],
    ] {
        let ratio = ratio_at_weights_of_one_and_three(lengths);
        assert!((2.6..3.4).contains(&ratio), "{lengths:?} {ratio}");
    }
}

#[test]
fn weights_hold_between_short_jobs_and_ones_that_take_seconds() {
    let ratios = [[0.1, 2.0], [2.0, 0.1]].map(ratio_at_weights_of_one_and_three);
    assert!(ratios.iter().all(|it| (2.6..3.4).contains(it)), "{ratios:?}");
}

fn ratio_at_weights_of_one_and_three(lengths: [f32; 2]) -> f32 {
    let mut server = Server::default();
    for (tenant, weight, length) in [(1, 1.0, lengths[0]), (2, 3.0, lengths[1])] {
        let connections = if length < 0.1 { 64 } else { 8 };
        (0..connections).for_each(|_| _ = server.add(tenant, weight, length));
    }
    server.run_for(200.0);
    server.served[2] / server.served[1]
}

#[test]
fn a_quiet_tenants_hit_does_not_wait_for_the_aged_first_prompts_of_fifty_newcomers() {
    for context in CONTEXTS {
        let mut server = Server { context, ..Server::default() };
        (1..=50).for_each(|tenant| _ = server.add(tenant, 1.0, 2.0));
        server.run_for(3.0);
        assert_eq!(server.wait_of(0.025), (0.0, 0.0));
    }
}

#[test]
fn with_no_overload_hits_go_shortest_first_until_a_lighter_tenants_is_overdue() {
    let of =
        |tenant, usage, seconds| work(tenant, Standing { usage, ..Standing::default() }, seconds);
    for (waited_ms, first) in [(100, 1), (500, 0)] {
        let lighter = Work { waited: Duration::from_millis(waited_ms), ..of(0, 1.0, 0.1) };
        assert_eq!(next([lighter, of(1, 16.0, 0.01)].into_iter().enumerate()), Some(first));
    }
}

#[test]
fn in_an_overload_a_hit_passes_a_shorter_one_the_sooner_the_lighter_its_tenant_is() {
    let of = |tenant, usage, seconds| {
        work(tenant, Standing { usage, is_overloaded: true, ..Standing::default() }, seconds)
    };
    let overdue = Work { waited: Duration::from_millis(50), ..of(0, 1.0, 0.1) };
    for (usage, first) in [(1.5, 1), (5.0, 0)] {
        assert_eq!(next([overdue, of(1, usage, 0.01)].into_iter().enumerate()), Some(first));
    }
}

#[test]
fn waiting_for_a_seat_does_not_make_a_tenants_answers_count_as_lasting() {
    let (door, at) = (Door::default(), |ms| Time::ZERO + Duration::from_millis(ms));
    let ask = |tenant, ms| {
        let ticket = door.enter(at(ms), TenantTag(tenant), 1.0, false);
        (ticket.look(at(ms), Priority::Interactive).0.answers, ticket)
    };
    let (first, quiet) = ask(0, 0);
    quiet.seated(at(0));
    let mut busy: Vec<_> = (1..=50).map(|tenant| ask(tenant, 200).1).collect();
    busy.iter().for_each(|ticket| ticket.seated(at(200)));
    drop(quiet);
    let waiting: Vec<_> = (1..=16).map(|n| ask(0, 500 * n)).collect();
    assert!(first == Answers::Unknown && waiting.iter().all(|it| it.0 == Answers::Brief));
    // One holds a seat, and the other has just given its only one up.
    busy.pop();
    assert_eq!([1, 50].map(|tenant| ask(tenant, 8000).0), [Answers::Lasting; 2]);
}

#[test]
fn accepted_answers_go_first_and_batch_work_last() {
    let of = |priority, seconds| work(0, Standing { priority, ..Standing::default() }, seconds);
    let jobs =
        [of(Priority::Batch, 0.01), of(Priority::Interactive, 1.0), of(Priority::Accepted, 5.0)];
    for count in 1..=3 {
        assert_eq!(next(jobs[..count].iter().copied().enumerate()), Some(count - 1));
    }
    let backlog = Backlog::new(jobs.into_iter(), 0.0);
    assert_eq!(backlog.outlook(&of(Priority::Accepted, 0.01)).wait, 0.0);
    assert!((backlog.outlook(&of(Priority::Interactive, 0.01)).wait - 5.0).abs() < 0.01);
}

#[test]
fn a_flood_is_forgiven_in_twenty_seconds() {
    assert!(usage_after_a_flood(20) < 1.0);
}

fn usage_after_a_flood(seconds: u64) -> f32 {
    let mut server = Server::default();
    (0..32).for_each(|_| _ = server.add(1, 1.0, 0.1));
    server.run_for(100.0);
    server.jobs.clear();
    assert!(server.add(1, 1.0, 0.0).standing.usage > 10.0);
    server.jobs.clear();
    server.now += Duration::from_secs(seconds);
    server.add(1, 1.0, 0.0).standing.usage
}

#[test]
fn any_number_of_tenants_can_pin_nine_tenths_and_leave_room_for_a_long_context() {
    for (tenants, blocks) in [(1, 10), (1, 2_500), (5, 1_000), (50, 1_000)] {
        let (door, mut now, mut memory) = (Door::default(), Time::ZERO, Occupancy::new(0, 200_000));
        let mut ask = |tenant, blocks, priority| {
            now += Duration::from_millis(20);
            let ticket = door.enter(now, TenantTag(tenant), 1.0, false);
            let has_room = memory.has_room(priority, ticket.look(now, priority).0.is_heavy, blocks);
            memory.used += if has_room { blocks } else { 0 };
            has_room.then_some(ticket)
        };
        let busy =
            (0..30_000).filter_map(|job| ask(1 + job % tenants, blocks, Priority::Interactive));
        let busy: Vec<_> = busy.collect();
        assert!(busy.len() as u64 * blocks >= 180_000);
        assert!(ask(0, 97_000 / 16, Priority::Interactive).is_some(), "{tenants} {blocks}");
        assert!(ask(1, blocks, Priority::Accepted).is_some());
    }
}

/// It takes a fraction of a second, and minutes if each job is compared with every flow.
#[test]
fn the_next_job_of_very_many_tenants_is_soon_found() {
    const TENANTS: u64 = 300_000;
    let (done, outcome) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        let seconds = |job| if job == 2 * TENANTS - 7 { 0.01 } else { 0.02 };
        let jobs = || {
            (0..2 * TENANTS).map(|it| (it, work(it % TENANTS, Standing::default(), seconds(it))))
        };
        let flows = Backlog::new(jobs().map(|it| it.1), 0.0).by_tenant().count();
        done.send((next(jobs()), flows as u64))
    });
    assert_eq!(outcome.recv_timeout(Duration::from_secs(20)), Ok((Some(2 * TENANTS - 7), TENANTS)));
}
