//! How much of its usual share of requests a router asks its balancer for.
//!
//! It falls while the router is [late](crate::lateness), well before anything is refused. Balancers
//! compare weights, so routers that are all busy keep their shares. journal/passing-load.md has the trials.

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::lateness;

pub const WHOLE: u8 = 100;
const PERIOD: Duration = Duration::from_millis(50);

static PERCENT: AtomicU8 = AtomicU8::new(WHOLE);

pub fn percent() -> u8 {
    PERCENT.load(Relaxed)
}

fn knob(name: &str, default: f64) -> f64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

pub async fn follow_lateness() {
    let (mut late, mut then) = (0.0, Instant::now());
    let (aim, up, down) = (knob("W_AIM", 2.5), knob("W_UP", 4.0), knob("W_DOWN", 1.0));
    let (log, power) = (knob("W_LOG", 0.0) > 0.0, knob("W_POWER", 1.5));
    loop {
        sleep(PERIOD).await;
        let passed = std::mem::replace(&mut then, Instant::now()).elapsed().as_secs_f64();
        let now = 1e3 * lateness::current().as_secs_f64();
        late += (now - late) * (passed / if now > late { down } else { up }).min(1.0);
        let weight = (100.0 * (aim / late).powf(power)).clamp(1.0, 100.0);
        PERCENT.store(weight.round() as u8, Relaxed);
        if log && fastrand::u8(..20) == 0 {
            use std::io::Write;
            let mut f = std::fs::File::options()
                .create(true)
                .append(true)
                .open(format!("/tmp/scale/w.{}", std::process::id()))
                .unwrap();
            write!(f, "{now:.0}:{weight:.0} ").unwrap();
        }
    }
}
