//! A receipt that any number of tasks can wait for, in one allocation.

use std::sync::Arc;

use tokio::sync::SetOnce;

use crate::Receipt;

#[derive(Clone)]
pub struct SharedReceipt(Arc<SetOnce<Option<Receipt>>>);

/// Dropping it ends the wait without a receipt.
pub struct ReceiptSender(SharedReceipt);

impl SharedReceipt {
    pub fn create_channel() -> (ReceiptSender, Self) {
        let receipt = Self(Arc::default());
        (ReceiptSender(receipt.clone()), receipt)
    }

    /// `None` if the client was superseded or stopped before the commit.
    pub async fn wait_for_receipt(self) -> Option<Receipt> {
        *self.0.wait().await
    }

    /// The result of `wait_for_receipt`, if that would not wait.
    pub fn get_result(&self) -> Option<Option<Receipt>> {
        self.0.get().copied()
    }
}

impl ReceiptSender {
    pub fn send_receipt(self, receipt: Receipt) {
        _ = self.0.0.set(Some(receipt));
    }
}

impl Drop for ReceiptSender {
    fn drop(&mut self) {
        _ = self.0.0.set(None);
    }
}
