//! Clients that retry a refusal as the SDKs do, and then give their conversation up.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use tokio::sync::Mutex;

use crate::Request;
use crate::client::{Client, Ending, Exchange, Pool};
use crate::measure::edge_names;

/// The default of OpenAI's and Anthropic's SDKs.
const RETRIES: usize = 2;

#[derive(Clone)]
pub struct Conversation {
    pub number: usize,
    /// A turn holds the lock until its answer begins.
    is_given_up: Arc<Mutex<bool>>,
}

/// Tells from prompts alone which conversation each belongs to, so that it works for traces too.
#[derive(Default)]
pub struct Conversations {
    by_ending: HashMap<u64, Conversation>,
    count: usize,
}

impl Conversations {
    /// A request goes on from an earlier one if it has that one's last segment, or the one before,
    /// since the last may be a tail. Sharing the first of several, a system prompt, is not enough.
    pub fn enter(&mut self, request: &Request) -> Conversation {
        let names = edge_names(request);
        let earlier = names.iter().rev().find_map(|name| self.by_ending.get(name)).cloned();
        let conversation = earlier.unwrap_or_else(|| {
            self.count += 1;
            Conversation { number: self.count, is_given_up: Arc::default() }
        });
        for &name in names[usize::from(names.len() > 1)..].iter().rev().take(2) {
            self.by_ending.insert(name, conversation.clone());
        }
        conversation
    }
}

impl Conversation {
    /// Sends `request` once the turns before it have begun to be answered, and says how long that
    /// held it back. Sends nothing if one of them was given up.
    pub async fn take_turn(
        &self,
        client: &Client,
        pool: &Pool,
        request: &Request,
    ) -> Option<(Exchange, Duration)> {
        let due = Instant::now();
        let mut turn = Some(Some(self.is_given_up.lock().await).filter(|given_up| !**given_up)?);
        let (held, mut refusals, mut resends) = (due.elapsed(), Vec::new(), 0);
        loop {
            let exchange = client.exchange(pool, request, || turn = None).await;
            refusals.extend(exchange.refusals);
            resends += exchange.resends;
            match exchange.ending {
                Ending::Refused { retry_after } if refusals.len() <= RETRIES => {
                    tokio::time::sleep(retry_after).await;
                }
                ending => {
                    if let Some(is_given_up) = &mut turn {
                        **is_given_up = !matches!(ending, Ending::Answered { .. });
                    }
                    return Some((Exchange { ending, resends, refusals }, held));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Fleet;
    use crate::workload::{Kind, Workload, sessions};

    #[test]
    fn a_conversation_is_the_requests_with_one_history() {
        let fleet = Fleet { workers: 1, blocks_per_worker: 200_000, speed: 1.0 };
        let minutes = Duration::from_secs(300);
        let editors: Vec<_> = Workload::new(Kind::Steady, fleet, 1).step(20.0, minutes).collect();
        for (requests, from_end) in [(editors, 2), (sessions(200, minutes, 1).timed, 1)] {
            let (mut conversations, mut numbers) = (Conversations::default(), HashMap::default());
            for request in &requests {
                let history = request.segments[request.segments.len() - from_end].id;
                let number = conversations.enter(request).number;
                assert_eq!(*numbers.entry(history).or_insert(number), number);
            }
            assert_eq!(conversations.count, numbers.len());
            assert!(2 * numbers.len() < requests.len());
        }
    }
}
