//! The bytes that a store may spend on copies.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

/// What was left unspent for this long may still be spent, which makes up for timers that are late.
const CARRIED_OVER: Duration = Duration::from_millis(100);

pub struct Budget {
    bytes_per_s: u64,
    /// When all that has been sent will have been paid for.
    paid_at: Mutex<Instant>,
}

impl Budget {
    pub fn new(bytes_per_s: u64) -> Self {
        Self { bytes_per_s, paid_at: Mutex::new(Instant::now()) }
    }

    /// Waits, in turn, until the earlier bytes are paid for. Only then are these charged, or senders
    /// that give up would run up a debt that no later one could wait out.
    pub async fn spend(&self, bytes: usize) {
        let mut paid_at = self.paid_at.lock().await;
        sleep_until(*paid_at).await;
        let cost = Duration::from_secs_f64(bytes as f64 / self.bytes_per_s as f64);
        *paid_at = (*paid_at).max(Instant::now() - CARRIED_OVER) + cost;
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn senders_that_give_up_leave_the_whole_budget_to_the_others() {
        let (budget, began) = (Budget::new(1_000), Instant::now());
        let sender = async |_| {
            let mut sent = 0;
            while began.elapsed() < Duration::from_secs(1_000) {
                sent +=
                    timeout(Duration::from_secs(10), budget.spend(1_000)).await.map_or(0, |()| 1);
            }
            sent
        };
        let sent: u32 = join_all((0..30).map(sender)).await.into_iter().sum();
        assert!((1_000..=1_012).contains(&sent), "{sent}");
    }
}
