//! Rounds of word from the workers, each of which began after it was asked for.

use tokio::sync::watch;

#[derive(Default)]
pub struct Rounds {
    asked: watch::Sender<u64>,
    /// `None` while nobody makes any.
    over: watch::Sender<Option<u64>>,
}

impl Rounds {
    pub(super) fn ask(&self) -> u64 {
        self.asked.send_modify(|asked| *asked += 1);
        *self.asked.borrow()
    }

    pub(super) fn are_over(&self) -> bool {
        self.over.borrow().is_none_or(|over| over == *self.asked.borrow())
    }

    pub(super) async fn until_over(&self, round: u64) {
        _ = self.over.subscribe().wait_for(|over| over.is_none_or(|it| it >= round)).await;
    }

    pub async fn make<F: Future>(&self, round: impl Fn() -> F) -> ! {
        let mut asked = self.asked.subscribe();
        loop {
            let number = *asked.borrow_and_update();
            round().await;
            self.over.send_replace(Some(number));
            asked.changed().await.expect("the sender is here");
        }
    }
}
