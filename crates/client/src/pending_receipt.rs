//! A receipt that any number of tasks can wait for, in one allocation.

use std::sync::{Arc, OnceLock};

use tokio::runtime::Handle;
use tokio::sync::Notify;

use crate::Receipt;

#[derive(Default)]
struct ReceiptCell {
    result: OnceLock<Option<Receipt>>,
    waiters: Notify,
}

#[derive(Clone)]
pub struct SharedReceipt(Arc<ReceiptCell>);

/// Dropping it wakes the waiters, without a receipt unless it has set one.
pub struct ReceiptSender {
    cell: Arc<ReceiptCell>,
    /// The runtime on which `send_receipts` wakes the waiters.
    pub(crate) runtime: Option<Handle>,
}

impl SharedReceipt {
    pub fn create_channel() -> (ReceiptSender, Self) {
        let cell = Arc::<ReceiptCell>::default();
        (ReceiptSender { cell: cell.clone(), runtime: None }, Self(cell))
    }

    /// `None` if the client was superseded, stopped or lost its write lease before the commit.
    pub async fn wait_for_receipt(self) -> Option<Receipt> {
        // Created first, so that it sees every notification after the check.
        let notification = self.0.waiters.notified();
        if self.get_result().is_none() {
            notification.await;
        }
        self.get_result().flatten()
    }

    /// The result of `wait_for_receipt`, if that would not wait.
    pub fn get_result(&self) -> Option<Option<Receipt>> {
        self.0.result.get().copied()
    }
}

impl ReceiptSender {
    pub fn send_receipt(self, receipt: Receipt) {
        _ = self.cell.result.set(Some(receipt));
    }
}

impl Drop for ReceiptSender {
    fn drop(&mut self) {
        _ = self.cell.result.set(None);
        self.cell.waiters.notify_waiters();
    }
}

/// Sets each receipt at once, and wakes the waiters from one task per runtime. Waking a task from another thread
/// costs a system call, and the caller's thread has commits to time.
pub(crate) fn send_receipts(receipts: Vec<(ReceiptSender, Receipt)>) {
    let mut groups: Vec<(Handle, Vec<ReceiptSender>)> = Vec::new();
    for (mut sender, receipt) in receipts {
        _ = sender.cell.result.set(Some(receipt));
        let Some(runtime) = sender.runtime.take() else { continue };
        match groups.iter_mut().find(|(other, _)| other.id() == runtime.id()) {
            Some((_, senders)) => senders.push(sender),
            None => groups.push((runtime, vec![sender])),
        }
    }
    for (runtime, senders) in groups {
        runtime.spawn(async move { drop(senders) });
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::{Height, Position};

    use super::*;

    const RECEIPT: Receipt = Receipt { first_position: Position(8), record_count: 1, height: Height(2) };

    #[tokio::test]
    async fn waiter_gets_its_receipt_even_if_the_waking_runtime_has_stopped() {
        let stopped = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let runtimes = [None, Some(Handle::current()), Some(stopped.handle().clone())];
        stopped.shutdown_background();
        for runtime in runtimes {
            let (mut sender, receipt) = SharedReceipt::create_channel();
            sender.runtime = runtime;
            let waiter = tokio::spawn(receipt.clone().wait_for_receipt());
            tokio::task::yield_now().await;
            send_receipts(vec![(sender, RECEIPT)]);
            assert_eq!(receipt.get_result(), Some(Some(RECEIPT)));
            assert_eq!(waiter.await.unwrap(), Some(RECEIPT));
        }
    }
}
