//! The window against one queue.

use super::*;
use crate::Tenant;

const STEP: Duration = Duration::from_millis(1);

/// A thousand orders a second, of which every fiftieth is a quiet tenant's, share one queue.
#[derive(Default)]
struct Path {
    now: Time,
    congestion: Congestion,
    link: LinkDelay,
    /// When the queue will have drained, and when each ping in it leaves and was sent.
    free_at: Time,
    distance: Duration,
    pings: VecDeque<(Time, Time)>,
}

impl Path {
    /// Returns the refusals of the loud tenant and of the quiet one.
    fn run(&mut self, seconds: u32, each_order: Duration) -> [u32; 2] {
        let mut refused = [0; 2];
        for step in 0..1000 * seconds {
            self.now += STEP;
            let (now, who) = (self.now, usize::from(step % 50 == 0));
            while let Some((_, sent)) = self.pings.pop_front_if(|(due, _)| *due <= now) {
                self.congestion.observe(now, self.link.pong(now, sent));
            }
            let tenant = Tenant::new(["loud", "quiet"][who]).tag();
            let network = self.congestion.conditions(now, tenant);
            if !network.allow(200) {
                self.congestion.asked(now, tenant, 200, false);
                refused[who] += 1;
                continue;
            }
            self.free_at = self.free_at.max(now) + each_order;
            let is_pinged = self.link.ping(now, 200, network.wants_ping);
            self.congestion.sent(now, tenant, 200, is_pinged);
            if is_pinged {
                self.pings.push_back((self.free_at + self.distance, now));
            }
        }
        refused
    }
}

#[test]
fn a_shortage_is_used_in_full_behind_a_short_queue_and_spares_a_quiet_tenant() {
    let mut path = Path::default();
    assert_eq!(path.run(2, STEP * 4 / 5), [0, 0]);
    path.run(3, 2 * STEP);
    let [loud, quiet] = path.run(10, 2 * STEP);
    assert!((4_900..5_200).contains(&loud) && quiet == 0, "{loud} {quiet}");
    assert!(path.free_at - path.now < Duration::from_millis(300));
    path.run(1, STEP * 4 / 5);
    assert_eq!(path.run(5, STEP * 4 / 5), [0, 0]);
    assert!(path.congestion.window.is_none());
}

#[test]
fn a_network_that_nearly_stops_is_noticed_before_any_answer_shows_it() {
    let mut path = Path::default();
    path.run(5, STEP / 2);
    let [loud, _] = path.run(1, 100 * STEP);
    assert!(loud > 400, "{loud}");
}

#[test]
fn a_route_that_grows_longer_is_soon_no_reason_to_refuse() {
    for millis in [130, 200, 300, 600] {
        let mut path = Path::default();
        path.run(5, STEP / 10);
        path.distance = STEP * millis;
        path.run(5, STEP / 10);
        assert_eq!(path.run(10, STEP / 10), [0, 0], "{millis} ms");
    }
}

#[test]
fn a_pause_of_the_router_refuses_nothing() {
    let mut path = Path::default();
    path.run(2, STEP / 2);
    path.now += Duration::from_millis(700);
    assert_eq!(path.run(2, STEP / 2), [0, 0]);
}
