//! Whether a node may answer reads and accept writes.

use std::collections::BTreeMap;

use wildgate_api::Problem;

/// A file of a gateway without which it accepts no write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Store {
    Log,
    KeyIndex,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Readiness {
    /// The node's log may be stale. The text names the current step.
    CatchingUp(String),
    Ready,
    /// Reads and retries of saved writes are answered. The map has the error of at least one store.
    ReadOnly(BTreeMap<Store, String>),
    /// Final: the node no longer follows the chain. The text names its successor.
    Superseded(String),
}

impl Readiness {
    /// Why the node is not ready.
    pub fn get_cause(&self) -> Option<&str> {
        match self {
            Self::Ready => None,
            Self::CatchingUp(cause) | Self::Superseded(cause) => Some(cause),
            Self::ReadOnly(errors) => errors.values().next().map(String::as_str),
        }
    }

    pub fn check_ready(&self) -> Result<(), Problem> {
        let Some(cause) = self.get_cause() else { return Ok(()) };
        Err(Problem::create_unavailable(format!("the node is not ready: {cause}")))
    }

    pub fn check_readable(&self) -> Result<(), Problem> {
        if matches!(self, Self::ReadOnly(_)) { Ok(()) } else { self.check_ready() }
    }

    /// Ends the catch-up of a gateway whose key index cannot be stored. Writes stay refused until it is usable.
    pub fn allow_reads(&mut self) {
        if let Self::CatchingUp(cause) = self {
            *self = Self::ReadOnly([(Store::KeyIndex, std::mem::take(cause))].into());
        }
    }

    /// Records why `store` is unusable, or with `None` that it is usable. A gateway has caught up once its key
    /// index is complete.
    pub fn set_store_error(&mut self, store: Store, error: Option<String>) {
        let mut errors = match self {
            Self::Superseded(_) => return,
            Self::CatchingUp(step) => match (store, &error) {
                (_, Some(error)) => return step.clone_from(error),
                (Store::Log, None) => return,
                (Store::KeyIndex, None) => BTreeMap::new(),
            },
            Self::Ready => BTreeMap::new(),
            Self::ReadOnly(errors) => std::mem::take(errors),
        };
        errors.remove(&store);
        errors.extend(error.map(|error| (store, error)));
        *self = if errors.is_empty() { Self::Ready } else { Self::ReadOnly(errors) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_need_both_stores_and_reads_need_only_the_first_catch_up() {
        let mut readiness = Readiness::CatchingUp("starting".to_owned());
        for (store, error, expected_cause, is_readable) in [
            (Store::Log, None, Some("starting"), false),
            (Store::KeyIndex, Some("indexing"), Some("indexing"), false),
            (Store::KeyIndex, None, None, true),
            (Store::KeyIndex, Some("damaged"), Some("damaged"), true),
            (Store::Log, Some("full"), Some("full"), true),
            (Store::Log, None, Some("damaged"), true),
            (Store::KeyIndex, None, None, true),
        ] {
            readiness.set_store_error(store, error.map(String::from));
            assert_eq!(readiness.get_cause(), expected_cause);
            assert_eq!(readiness.check_ready().is_ok(), expected_cause.is_none());
            assert_eq!(readiness.check_readable().is_ok(), is_readable);
        }
    }

    #[test]
    fn supersession_is_final() {
        let mut readiness = Readiness::Superseded("generation 2".to_owned());
        readiness.set_store_error(Store::KeyIndex, None);
        readiness.allow_reads();
        assert!(readiness.check_readable().is_err());
    }
}
