//! Decides whether an operator's log may answer, and fences the directories that this one has replaced.
//!
//! An operator whose file may lack signatures takes a new *fencing token*, and copies the rounds of both others. Each of
//! those stores the token before it replies, and states it in every later answer. So a producer counts no answer of a
//! replaced process together with one of another operator. See `journal/trust-in-signed-rounds.md`.

use wildgate_types::limits::OPERATOR_COUNT;
use wildgate_types::{FencingTokens, OperatorIndex};

pub(crate) struct LogTrust {
    index: OperatorIndex,
    tokens: FencingTokens,
    /// By operator: it has not sent its rounds under this operator's present token.
    is_copy_missing: [bool; OPERATOR_COUNT],
    /// The copies are only a precaution.
    is_trusted_without_copies: bool,
}

impl LogTrust {
    pub fn new(index: OperatorIndex, tokens: FencingTokens) -> Self {
        Self { index, tokens, is_copy_missing: [false; _], is_trusted_without_copies: false }
    }

    /// Takes a token of at least `min_token`, and discards the copies under the previous one.
    pub fn start_copies(&mut self, min_token: u64, is_trusted_without_copies: bool) {
        self.tokens[self.index.to_usize()] = min_token.max(self.get_own_token().saturating_add(1));
        self.is_copy_missing = std::array::from_fn(|other| other != self.index.to_usize());
        self.is_trusted_without_copies = is_trusted_without_copies;
    }

    pub fn is_trusted(&self) -> bool {
        self.is_trusted_without_copies || !self.is_copy_missing.contains(&true)
    }

    pub fn get_tokens(&self) -> FencingTokens {
        self.tokens
    }

    pub fn get_own_token(&self) -> u64 {
        self.tokens[self.index.to_usize()]
    }

    /// `token` must come from `operator` itself, so that no operator can fence another. Returns whether it is new.
    pub fn record_token(&mut self, operator: OperatorIndex, token: u64) -> bool {
        let known_token = &mut self.tokens[operator.to_usize()];
        std::mem::replace(known_token, token.max(*known_token)) < token
    }

    pub fn list_missing_copies(&self) -> impl Iterator<Item = OperatorIndex> {
        (0..OPERATOR_COUNT as u8).map(OperatorIndex).filter(|index| self.is_copy_missing[index.to_usize()])
    }

    /// `sender` has `tokens`, and has answered a request with `request_token`. Returns whether that reply was awaited.
    pub fn record_copy(&mut self, sender: OperatorIndex, request_token: u64, tokens: FencingTokens) -> bool {
        if request_token != self.get_own_token() || !self.is_copy_missing[sender.to_usize()] {
            return false;
        }
        self.is_copy_missing[sender.to_usize()] = false;
        self.record_token(sender, tokens[sender.to_usize()]);
        let known_token = tokens[self.index.to_usize()];
        if known_token > request_token {
            // The directory with that token may have signed after the other copy was sent.
            self.start_copies(known_token.saturating_add(1), false);
        }
        true
    }
}
