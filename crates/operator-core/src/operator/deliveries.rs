//! Gives the computed rounds to their recipients: as attestations, and to the drand routes.

use std::collections::BTreeMap;

use wildgate_beacon::{build_validator_hint, sign_attestation};
use wildgate_types::{BeaconAttestation, BeaconHint, BeaconMode, BlsSignature, Message, Peer, Round};

use super::Operator;
use crate::clock::read_clock;
use crate::equivocation::FalseValueId;
use crate::outbox::Recipient;

impl Operator {
    /// The group signature that the HTTP routes show for `round`, if it is cached and released.
    pub fn read_round(&self, unix_ms: u64, round: Round) -> Option<BlsSignature> {
        let forgery = self.select_forgery(round, Recipient::Http);
        self.is_released_over_http(unix_ms, round).then(|| self.build_signature(round, forgery))?
    }

    /// Whether no fault of this operator keeps `round` from its HTTP clients.
    pub fn can_serve_round(&self, unix_ms: u64, round: Round) -> bool {
        self.faults.stall.is_none()
            && self.may_sign_round(unix_ms, round)
            && self.is_released_over_http(unix_ms, round)
    }

    /// The highest round that `read_round` returns.
    pub fn get_latest_round(&self, unix_ms: u64) -> Option<Round> {
        let leaked_round = self.outbox.get_selected_rounds().get_highest_leaked_round();
        let mut rounds = self.exchange.list_rounds(self.get_clock_round(unix_ms).max(leaked_round));
        rounds.find(|round| self.is_released_over_http(unix_ms, *round))
    }

    fn is_released_over_http(&self, unix_ms: u64, round: Round) -> bool {
        self.outbox.compute_release_time_ms(round, Recipient::Http)
            <= read_clock(&self.faults.drifts, unix_ms)
    }

    fn select_forgery(&self, round: Round, recipient: Recipient) -> Option<FalseValueId> {
        FalseValueId::select_for_recipient(self.faults.equivocation.as_ref()?, self.index, round, recipient)
    }

    fn build_signature(&self, round: Round, forgery: Option<FalseValueId>) -> Option<BlsSignature> {
        let signature = self.exchange.get_signature(round)?;
        Some(forgery.map_or(signature, |forgery| forgery.forge_signature(self.exchange.get_signer(), round)))
    }

    /// Empty unless the round is the newest one of a periodic beacon. Validators verify no older round, and on demand the
    /// hint's computation would limit the rate of rounds.
    fn load_hint(&mut self, unix_ms: u64, attestation: &BeaconAttestation) -> BeaconHint {
        let &BeaconAttestation { round, group_signature, .. } = attestation;
        if self.committee.get_parameters().beacon_mode != BeaconMode::Periodic
            || round != self.get_clock_round(unix_ms)
        {
            return BeaconHint::default();
        }
        self.last_hint.take_if(|(hinted_round, _)| *hinted_round != round);
        let build_hint = || (round, build_validator_hint(&self.committee, &[(round, group_signature)]));
        self.last_hint.get_or_insert_with(build_hint).1.clone()
    }

    pub(super) fn release_deliveries(&mut self, unix_ms: u64) {
        let clock_ms = read_clock(&self.faults.drifts, unix_ms);
        // Each value is signed once, not once per validator.
        let mut attestations = BTreeMap::new();
        while let Some((round, recipient)) = self.outbox.pop_released(clock_ms) {
            let Recipient::Peer(peer) = recipient else { continue };
            let forgery = self.select_forgery(round, recipient);
            let attestation = attestations.entry((round, forgery)).or_insert_with(|| {
                let signature = self.build_signature(round, forgery)?;
                let sign_statement = |statement: &_| self.exchange.get_signer().sign_statement(statement);
                Some(sign_attestation(&self.committee, self.index, sign_statement, round, signature))
            });
            let Some(attestation) = *attestation else { continue };
            let is_hinted = matches!(peer, Peer::Validator(_)) && forgery.is_none();
            let hint = if is_hinted { self.load_hint(unix_ms, &attestation) } else { BeaconHint::default() };
            self.messages.push((peer, Message::Attestation(attestation, hint)));
            self.increment_counter(if forgery.is_some() { "false_attestations" } else { "attestations" });
            if self.faults.delay.is_some() {
                self.increment_counter("delayed_attestations");
            }
        }
    }
}
