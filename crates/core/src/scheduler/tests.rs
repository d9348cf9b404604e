use super::*;
use crate::Time;

const PACE: f32 = 15_000.0;
const SLICE_S: f32 = 0.008;

fn work(tenant: u64, share: Share, seconds: f32) -> Work {
    Work::new(TenantTag(tenant), share, seconds, PACE)
}

/// One resource, and tenants that each keep some jobs of one length in its queue.
#[derive(Default)]
struct Server {
    now: Time,
    queue: FairQueue,
    /// Each job as it arrived, and what is left of it.
    jobs: Vec<(Work, Work, Admitted)>,
    served: [f32; 4],
}

impl Server {
    fn add(&mut self, work: Work, count: usize) {
        for _ in 0..count {
            let is_heavy = self.backlog().outlook(&work).is_heavy;
            self.jobs.push((work, work, self.queue.admit(self.now, &work, is_heavy)));
        }
    }

    /// Serves one slice. A job that ends is returned, and replaced by its like.
    fn serve(&mut self) -> Option<Work> {
        let ready = self.jobs.iter().map(|job| job.1).enumerate();
        let index = self.queue.next(self.now, ready).unwrap();
        let seconds = self.jobs[index].1.seconds.min(SLICE_S);
        let time = Duration::from_secs_f32(seconds);
        self.now += time;
        self.jobs.iter_mut().for_each(|job| job.1.waited += time);
        let (whole, left, _) = &mut self.jobs[index];
        (left.seconds, left.waited) = (left.seconds - seconds, left.waited - time);
        self.served[whole.tenant.0 as usize] += seconds;
        (left.seconds <= 0.0).then(|| {
            let (whole, left, admitted) = self.jobs.remove(index);
            self.queue.charge(self.now, admitted, whole.seconds);
            self.add(whole, 1);
            left
        })
    }

    fn run_for(&mut self, seconds: u64) {
        let end = self.now + Duration::from_secs(seconds);
        while self.now < end {
            self.serve();
        }
    }

    fn backlog(&self) -> Backlog {
        self.queue.backlog(self.now, self.jobs.iter().map(|job| job.1))
    }
}

#[test]
fn a_quiet_tenant_goes_ahead_of_a_flood_of_any_length_and_routers_can_tell() {
    for (length, count) in [(0.003, 16), (0.1, 1), (0.1, 20), (0.5, 4), (2.0, 3)] {
        for quiet in [0.015, 2.0] {
            let mut server = Server::default();
            server.add(work(0, Share::default(), length), count);
            server.run_for(16);
            let quiet = work(1, Share::default(), quiet);
            assert!(server.backlog().outlook(&quiet).wait < 0.5, "{length} {quiet:?}");
            server.add(quiet, 1);
            let done =
                std::iter::repeat_with(|| server.serve()).flatten().find(|it| it.tenant.0 == 1);
            assert!(done.unwrap().waited < Duration::from_millis(20), "{length} {quiet:?}");
        }
    }
}

#[test]
fn busy_tenants_are_served_in_proportion_to_their_weights_whatever_their_lengths() {
    for lengths in [[0.003, 0.1], [0.1, 0.003], [0.5, 2.0]] {
        let mut server = Server::default();
        server.add(work(0, Share::default(), lengths[0]), 2);
        server.add(work(1, Share { weight: 3.0, ..Share::default() }, lengths[1]), 2);
        server.run_for(200);
        let ratio = server.served[1] / server.served[0];
        assert!((2.6..3.4).contains(&ratio), "{lengths:?} {ratio}");
    }
}

#[test]
fn accepted_answers_go_first_and_batch_work_last() {
    let of = |priority, seconds| work(0, Share { priority, ..Share::default() }, seconds);
    let jobs =
        [of(Priority::Batch, 0.01), of(Priority::Interactive, 1.0), of(Priority::Accepted, 5.0)];
    let queue = FairQueue::default();
    for count in 1..=3 {
        assert_eq!(
            queue.next(Time::ZERO, jobs[..count].iter().copied().enumerate()),
            Some(count - 1)
        );
    }
    let backlog = queue.backlog(Time::ZERO, jobs.into_iter());
    assert_eq!(backlog.outlook(&of(Priority::Accepted, 0.01)).wait, 0.0);
    assert!((backlog.outlook(&of(Priority::Interactive, 0.01)).wait - 5.0).abs() < 0.01);
}

#[test]
fn a_tenants_long_work_does_not_hold_up_its_short_jobs() {
    let mut queue = FairQueue::default();
    let admitted = queue.admit(Time::ZERO, &work(0, Share::default(), 8.0), false);
    queue.charge(Time::ZERO, admitted, 8.0);
    let jobs = [work(1, Share::default(), 1.0), work(0, Share::default(), 0.02)];
    assert_eq!(queue.next(Time::ZERO, jobs.into_iter().enumerate()), Some(1));
}

#[test]
fn a_flood_is_told_by_its_queue_whatever_its_weight() {
    for weight in [0.01, 1.0, 100.0] {
        for (count, is_flood) in [(3, false), (30, true)] {
            let (mut server, job) =
                (Server::default(), work(0, Share { weight, ..Share::default() }, 0.13));
            server.add(job, count);
            assert_eq!(server.backlog().outlook(&job).is_full, is_flood, "{weight} {count}");
        }
    }
}

#[test]
fn a_flood_is_forgiven() {
    let mut server = Server::default();
    server.add(work(0, Share::default(), 0.1), 4);
    server.run_for(100);
    server.jobs.drain(..).for_each(|job| server.queue.charge(server.now, job.2, 0.0));
    let jobs = [work(1, Share::default(), 0.1), work(0, Share::default(), 0.05)];
    let next = |after| {
        server.queue.next(server.now + Duration::from_secs(after), jobs.into_iter().enumerate())
    };
    assert_eq!((next(0), next(9)), (Some(0), Some(1)));
}

#[test]
fn one_tenant_can_pin_nine_tenths_and_never_the_rest() {
    let (hog, other, limit) = (TenantTag(0), TenantTag(1), 200_000);
    for blocks in [10, 500, 6_250] {
        let after =
            |jobs| Occupancy::new(jobs * blocks, limit, [(hog, blocks)].repeat(jobs).into_iter());
        let is_full = |it: &Occupancy| !it.has_room(hog, Priority::Interactive, blocks as u32);
        let full = (0..).map(after).find(is_full).unwrap();
        assert!(full.share() >= 0.9);
        assert!(full.has_room(other, Priority::Interactive, 8_192));
        assert!(full.has_room(hog, Priority::Accepted, blocks as u32));
    }
}
