//! `repeated_draw_id`, `redraw` and `bet_after_draw`: what the app saved in the scope of an earlier draw.

use std::collections::{BTreeMap, BTreeSet};

use wildgate_api::Receipt;
use wildgate_types::{Height, Peer, Position};

use super::bet_reports::BetReports;
use super::faults::{FaultEffect, describe_fault, find_delaying_fault};
use super::writes::{LostWrites, ReceiptDelivery};
use super::{Judgement, ListOptions, RECENT_AGE_MS, Subject};
use crate::draw::{create_redraw_finding, create_repeated_id_finding};
use crate::finding::MAX_POSITION_COUNT;
use crate::inquiry::{DrawProbe, DrawTimes};
use crate::recent_map::RecentMap;
use crate::{BetProbe, FaultId, Finding, FindingName, InquiryAnswer, NodeClocks, Observation, SavedDraw};

const MAX_SUSPICION_COUNT: usize = 20_000;
/// The bets of all draws beyond the first `MAX_POSITION_COUNT` of each, which the probes may still acquit.
const MAX_EXCESS_BET_COUNT: usize = 1 << 16;
const MAX_WITHHELD_WRITE_COUNT: usize = 1 << 16;
/// The time that an app has to begin waiting for a draw, after it has saved another one.
const FIRST_WAIT_DELAY_MS: u64 = 1_200;

enum SuspicionKind {
    RepeatedId { id: String },
    Repetition { second: SavedDraw, has_equal_data: bool, ready_height: Option<Height> },
    LateBets { bets: BTreeMap<Position, LateBet> },
}

struct LateBet {
    probe: BetProbe,
    /// The gateway that reported it, on whose clock the times of `probe` are.
    source: Peer,
    observed_unix_ms: u64,
    /// The gateways that have given their final answer.
    gateways: BTreeSet<Peer>,
    /// Whether one of them may have been down at such an attempt, or the probe has `is_merged`.
    is_unchecked: bool,
    /// Whether the gateway that saved it has compared the arrival of its own attempt.
    is_admission_known: bool,
    /// Whether all gateways have found it late.
    is_confirmed: bool,
    /// The gateway whose probe has `may_claim`.
    claimant: Option<Peer>,
    /// Of each gateway that has answered or gets no probe, when it is known to have committed the draw.
    commit_times: BTreeMap<Peer, Option<u64>>,
    /// The gateway and the earliest arrival of each attempt that none of `commit_times` precedes.
    timely_attempts: Vec<(Peer, u64)>,
}

impl LateBet {
    fn add_times(&mut self, gateway: Peer, answer: &InquiryAnswer, clocks: &NodeClocks) {
        let position = &self.probe.position;
        self.commit_times.insert(gateway, answer.commit_times.get(position).copied());
        self.timely_attempts.extend(answer.attempt_times.get(position).map(|unix_ms| (gateway, *unix_ms)));
        self.timely_attempts.retain(|&(source, attempt_ms)| {
            self.commit_times.iter().all(|(target, commit_ms)| {
                commit_ms
                    .is_none_or(|unix_ms| clocks.compute_earliest_time(attempt_ms, source, *target) < unix_ms)
            })
        });
    }

    fn may_be_timely(&self) -> bool {
        !self.timely_attempts.is_empty()
    }
}

/// A draw, and the first later record that may be a defect.
struct Suspicion {
    draw: SavedDraw,
    first: Subject,
    second: Subject,
    /// Whether `draw` was overdue when `second` arrived.
    is_overdue: bool,
    /// Of the receipt of `draw`. It is kept, because a resolved write is forgotten.
    delivery: ReceiptDelivery,
    /// Whether the gateway of `first` lost observations while it was undecided.
    has_gap: bool,
    /// The gateways that have answered its `DrawProbe`.
    probed_gateways: BTreeSet<Peer>,
    kind: SuspicionKind,
}

impl Suspicion {
    /// Whether the app still wants the outcome of the first draw, so that the second has a purpose of its own.
    fn judge_repetition(
        &self,
        has_equal_data: bool,
        is_receipt_lost: bool,
        is_final: bool,
    ) -> Option<Judgement> {
        let (arrival_ms, reads) = (self.second.start_unix_ms, self.first.reads.values());
        // The first probe of a refused or held draw follows its arrival by any time.
        if reads.clone().flat_map(|summary| &summary.earlier_waits).any(|wait| wait.contains(&arrival_ms)) {
            return Some(Judgement::Correct);
        }
        let waits = reads.clone().filter_map(|summary| summary.wait);
        let list_times = reads.filter_map(|summary| summary.listed_unix_ms);
        let first_wait_ms = waits.clone().map(|wait| wait.first_unix_ms).min();
        let mut later_waits = waits.clone().filter(|wait| wait.last_unix_ms > arrival_ms);
        let is_still_awaited = later_waits.any(|wait| wait.resumed_unix_ms <= arrival_ms || !has_equal_data);
        // Without the receipt, or after a wait, the app has had a reason to give up.
        let had_reason = is_receipt_lost || first_wait_ms.is_some_and(|unix_ms| unix_ms <= arrival_ms);
        let is_awaited_later = first_wait_ms.or(list_times.max()).is_some_and(|unix_ms| unix_ms > arrival_ms);
        if is_still_awaited || (!had_reason && (is_awaited_later || !has_equal_data)) {
            return Some(Judgement::Correct);
        }
        let Some(probed_unix_ms) = self.first.probed_unix_ms else {
            return Some(self.first.judge_unprobed());
        };
        // The app exited before the gateway could tell an open request from one that it had left.
        if is_final && waits.clone().any(|wait| wait.is_open && wait.resumed_unix_ms <= arrival_ms) {
            return Some(Judgement::Correct);
        }
        let resume_ms = waits.map(|wait| wait.last_unix_ms + wait.max_pause_ms).max();
        let decision_ms = resume_ms.unwrap_or(self.second.observed_unix_ms + FIRST_WAIT_DELAY_MS);
        (probed_unix_ms < decision_ms && !is_final).then_some(Judgement::Undecided)
    }
}

#[derive(Default)]
pub(super) struct SuspectDraws {
    /// Several gateways report the draws of a third one. The first position is the draw's for late bets, and else the
    /// later one. The second is the draw's.
    suspicions: BTreeMap<((Position, FindingName), Position), Suspicion>,
    excess_bet_count: usize,
    bet_reports: BetReports,
    /// By first position: the end position, and the fault that withheld the write's rounds.
    withheld_writes: BTreeMap<Position, (u64, FaultId)>,
    /// The positions of each `Observation::WaitHalfClosed`.
    half_closed_waits: RecentMap<Position, (), { 1 << 16 }>,
}

impl SuspectDraws {
    pub fn list_subjects(&self) -> impl Iterator<Item = &Subject> {
        self.suspicions.values().flat_map(|suspicion| [&suspicion.first, &suspicion.second])
    }

    pub fn list_subjects_mut(&mut self) -> impl Iterator<Item = &mut Subject> {
        self.suspicions.values_mut().flat_map(|suspicion| [&mut suspicion.first, &mut suspicion.second])
    }

    /// The draws whose reads decide a finding.
    pub fn list_awaited_subjects(&self) -> impl Iterator<Item = &Subject> {
        let repetitions = self.suspicions.iter().filter(|(((_, name), _), _)| *name == FindingName::Redraw);
        repetitions.map(|(_, suspicion)| &suspicion.first)
    }

    /// Returns false if there is no memory for it.
    pub fn add_observation(&mut self, gateway: Peer, observation: Observation, unix_ms: u64) -> bool {
        let create_subject = |first_position, height: Height, start_unix_ms| {
            Subject::new(gateway, Receipt { first_position, record_count: 1, height }, start_unix_ms, unix_ms)
        };
        let convert_draw = |draw: SavedDraw| create_subject(draw.position, draw.height, draw.arrival_unix_ms);
        let (key, draw, second, is_overdue, kind) = match observation {
            Observation::RoundWithheld { receipt, fault_id } => {
                self.add_withheld_write(&receipt, fault_id);
                return true;
            }
            Observation::WaitHalfClosed { position } => {
                self.half_closed_waits.get_or_default(position);
                return true;
            }
            Observation::DrawIdRepeated { first, second, id, is_overdue } => {
                let key = (second.position, FindingName::RepeatedDrawId);
                (key, first, convert_draw(second), is_overdue, SuspicionKind::RepeatedId { id })
            }
            Observation::DrawRepeated { first, second, has_equal_data, ready_height } => {
                let key = (second.position, FindingName::Redraw);
                let kind = SuspicionKind::Repetition { second, has_equal_data, ready_height };
                (key, first, convert_draw(second), true, kind)
            }
            Observation::DrawsUnseen { hash, draws } => {
                self.bet_reports.add_draw_list(gateway, hash, draws);
                return true;
            }
            Observation::BetAfterDraw { bet, .. } if self.bet_reports.has_probe(bet.position) => {
                return self.bet_reports.queue_report(bet.position, (gateway, observation, unix_ms));
            }
            Observation::BetAfterDraw { draw, bet: probe, is_overdue, .. } => {
                let probe = self.bet_reports.start_probe(probe);
                if !self.bet_reports.queue_next_draw((gateway, observation, unix_ms)) {
                    self.bet_reports.end_probe(probe.position, Height(0));
                    return false;
                }
                let key = (draw.position, FindingName::BetAfterDraw);
                let gateways = BTreeSet::from_iter((!probe.is_provisional).then_some(gateway));
                let commit_times = gateways.iter().map(|gateway| (*gateway, None)).collect();
                let attempt = probe.is_draw_unseen.then_some((gateway, probe.get_earliest_arrival()));
                let bet = (
                    probe.position,
                    LateBet {
                        probe,
                        source: gateway,
                        observed_unix_ms: unix_ms,
                        gateways,
                        is_unchecked: probe.is_merged,
                        is_admission_known: !probe.is_foreign,
                        is_confirmed: false,
                        claimant: None,
                        commit_times,
                        timely_attempts: Vec::from_iter(attempt),
                    },
                );
                if let Some(SuspicionKind::LateBets { bets }) =
                    self.suspicions.get_mut(&(key, draw.position)).map(|known| &mut known.kind)
                {
                    let is_excess = bets.len() >= MAX_POSITION_COUNT;
                    if is_excess && self.excess_bet_count >= MAX_EXCESS_BET_COUNT {
                        self.bet_reports.end_probe(probe.position, Height(0));
                        return bets.values().any(|bet| bet.is_confirmed);
                    }
                    self.excess_bet_count += usize::from(is_excess);
                    bets.extend([bet]);
                    return true;
                }
                let subject = create_subject(probe.position, probe.height, probe.arrival_unix_ms);
                (key, draw, subject, is_overdue, SuspicionKind::LateBets { bets: [bet].into() })
            }
            _ => return true,
        };
        let has_space = self.suspicions.len() < MAX_SUSPICION_COUNT;
        if has_space {
            let suspicion = Suspicion {
                draw,
                first: convert_draw(draw),
                second,
                is_overdue,
                delivery: ReceiptDelivery::Probable,
                has_gap: false,
                probed_gateways: BTreeSet::new(),
                kind,
            };
            self.suspicions.entry((key, draw.position)).or_insert(suspicion);
        } else {
            self.bet_reports.end_probe(second.receipt.first_position, Height(0));
        }
        has_space
    }

    /// The repeated draws that `gateway` has not been asked about.
    pub fn list_draw_probes(&self, gateway: Peer) -> Vec<DrawProbe> {
        let create_probe = |suspicion: &Suspicion| {
            let SuspicionKind::Repetition { second, ready_height, .. } = suspicion.kind else { return None };
            (!suspicion.probed_gateways.contains(&gateway)).then_some(DrawProbe {
                first_position: suspicion.draw.position,
                first_round: suspicion.draw.round,
                ready_height,
                second_position: second.position,
                second_height: second.height,
            })
        };
        self.suspicions.values().filter_map(create_probe).collect()
    }

    /// Removes the repetition of `probe` if `gateway` had the first draw ready when the second arrived.
    pub fn add_draw_times(
        &mut self,
        gateway: Peer,
        probe: &DrawProbe,
        times: &DrawTimes,
        clocks: &NodeClocks,
    ) {
        let key = ((probe.second_position, FindingName::Redraw), probe.first_position);
        let Some(Suspicion { second, probed_gateways, .. }) = self.suspicions.get_mut(&key) else { return };
        probed_gateways.insert(gateway);
        // A gateway dates the draw of another writer by its read of the batch.
        if let Some(unix_ms) = times.saved_unix_ms {
            let saved_unix_ms = clocks.compute_latest_time(unix_ms, gateway, second.gateway);
            second.start_unix_ms = second.start_unix_ms.min(saved_unix_ms);
        }
        let precedes_arrival =
            |unix_ms| clocks.compute_earliest_time(unix_ms, gateway, second.gateway) <= second.start_unix_ms;
        if times.ready_unix_ms.is_some_and(precedes_arrival) {
            self.suspicions.remove(&key);
        }
    }

    /// The late bets that `gateway` has not been asked about. Their times are the latest possible on its clock, so
    /// the error of an offset gives no finding.
    pub fn list_bet_probes(&self, gateway: Peer, clocks: &NodeClocks) -> Vec<BetProbe> {
        let bets = self.suspicions.values().filter_map(|suspicion| match &suspicion.kind {
            SuspicionKind::LateBets { bets } => Some(bets.values()),
            _ => None,
        });
        let convert_probe = |bet @ &LateBet { probe, source, claimant, .. }: &LateBet| BetProbe {
            may_claim: claimant == Some(gateway) && !bet.may_be_timely(),
            draw_saved_unix_ms: clocks.compute_latest_time(probe.draw_saved_unix_ms, source, gateway),
            arrival_unix_ms: clocks.compute_latest_time(probe.arrival_unix_ms, source, gateway),
            clock_error_ms: probe.clock_error_ms.saturating_add(clocks.compute_error_ms(source, gateway)),
            ..probe
        };
        bets.flatten().filter(|bet| !bet.gateways.contains(&gateway)).map(convert_probe).collect()
    }

    /// Removes the bets among `probes` that are not late by the `answer` of `gateway`. Returns their further reports,
    /// as arguments of `add_observation`.
    pub fn remove_deferred_bets(
        &mut self,
        gateway: Peer,
        probes: &[BetProbe],
        answer: &InquiryAnswer,
        clocks: &NodeClocks,
        gateway_count: usize,
    ) -> Vec<(Peer, Observation, u64)> {
        let mut reports = Vec::new();
        let probed = BTreeSet::from_iter(probes.iter().map(|probe| probe.report_index));
        self.excess_bet_count = 0;
        self.suspicions.retain(|_, Suspicion { kind, second, .. }| {
            let SuspicionKind::LateBets { bets } = kind else { return true };
            let (mut confirmed_count, mut unchecked_count) = (0, 0);
            bets.retain(|position, bet| {
                let is_answered = probed.contains(&bet.probe.report_index);
                if is_answered {
                    bet.add_times(gateway, answer, clocks);
                    bet.gateways.extend((!answer.undecided_bets.contains(position)).then_some(gateway));
                }
                if is_answered
                    && answer.claimable_bets.contains(position)
                    && bet.claimant.is_none_or(|claimant| bet.gateways.contains(&claimant))
                {
                    bet.claimant = Some(gateway);
                }
                bet.is_unchecked |= is_answered && answer.unchecked_bets.contains(position);
                let is_timely = bet.may_be_timely() && bet.commit_times.len() >= gateway_count;
                let is_probed = bet.gateways.len() >= gateway_count;
                if is_timely || is_answered && answer.deferred_bets.contains(position) {
                    let end_height = if is_timely { bet.probe.draw_height } else { Height(u64::MAX) };
                    reports.extend(self.bet_reports.end_probe(*position, end_height));
                    return false;
                }
                bet.is_admission_known |= is_answered && answer.admitted_bets.contains(position);
                if is_probed && !bet.is_admission_known && self.bet_reports.has_writer_report(&bet.probe) {
                    reports.extend(self.bet_reports.end_probe(*position, Height(u64::MAX)));
                    return false;
                }
                bet.is_unchecked |= is_probed && !bet.is_admission_known;
                bet.is_confirmed = is_probed && !bet.is_unchecked;
                let count = if bet.is_unchecked { &mut unchecked_count } else { &mut confirmed_count };
                *count += usize::from(is_probed);
                let is_kept = !is_probed || *count <= MAX_POSITION_COUNT;
                if !is_kept {
                    self.bet_reports.end_probe(*position, Height(0));
                }
                is_kept
            });
            self.excess_bet_count += bets.len().saturating_sub(MAX_POSITION_COUNT);
            let Some((&first_position, bet)) = bets.iter().min_by_key(|(_, bet)| bet.is_unchecked) else {
                return false;
            };
            if bets
                .get(&second.receipt.first_position)
                .is_none_or(|described| described.is_unchecked != bet.is_unchecked)
            {
                let receipt = Receipt { first_position, record_count: 1, height: bet.probe.height };
                *second = Subject::new(bet.source, receipt, bet.probe.arrival_unix_ms, bet.observed_unix_ms);
            }
            true
        });
        reports
    }

    fn add_withheld_write(&mut self, receipt: &Receipt, fault_id: FaultId) {
        if self.withheld_writes.len() == MAX_WITHHELD_WRITE_COUNT {
            self.withheld_writes.pop_first();
        }
        let end_position = receipt.first_position.0 + u64::from(receipt.record_count);
        self.withheld_writes.insert(receipt.first_position, (end_position, fault_id));
    }

    /// Forgets the draws whose acquittal no later observation can change.
    pub fn remove_acquitted(&mut self, writes: &LostWrites) {
        self.suspicions.retain(|_, suspicion| {
            let SuspicionKind::Repetition { has_equal_data, .. } = suspicion.kind else { return true };
            // Until its attempt has ended, the first draw's receipt may still be lost.
            let is_recent =
                suspicion.first.probed_unix_ms < Some(suspicion.first.observed_unix_ms + RECENT_AGE_MS);
            if is_recent {
                suspicion.delivery = writes.find_delivery(suspicion.draw.position);
            }
            let is_receipt_lost = is_recent || suspicion.delivery != ReceiptDelivery::Probable;
            !matches!(
                suspicion.judge_repetition(has_equal_data, is_receipt_lost, false),
                Some(Judgement::Correct)
            )
        });
    }

    /// Only a later request can still acquit the undecided draws of `gateway`.
    pub fn record_gap(&mut self, gateway: Peer) {
        self.suspicions.retain(|_, suspicion| match suspicion.kind {
            SuspicionKind::Repetition { has_equal_data, .. } if suspicion.first.gateway == gateway => {
                let judgement = suspicion.judge_repetition(has_equal_data, true, false);
                suspicion.has_gap |= judgement.is_some();
                !matches!(judgement, Some(Judgement::Correct))
            }
            _ => true,
        });
    }

    /// Each with its record key. A draw that repeats several others is one defect, and `ignored` names give none.
    pub fn judge_draws(
        &self,
        writes: &LostWrites,
        options: &ListOptions,
        ignored: &[FindingName],
        gateway_count: usize,
    ) -> impl Iterator<Item = (&[String], Judgement)> {
        let mut judgements = BTreeMap::new();
        for ((key, _), suspicion) in
            self.suspicions.iter().filter(|(((_, name), _), _)| !ignored.contains(name))
        {
            let judgement = self.judge_suspicion(suspicion, writes, options, gateway_count);
            let rank = (
                matches!(judgement, Judgement::Defect(_)),
                !matches!(judgement, Judgement::Correct),
                matches!(suspicion.kind, SuspicionKind::Repetition { has_equal_data: true, .. }),
            );
            if judgements.get(key).is_none_or(|(known_rank, _)| *known_rank < rank) {
                judgements.insert(key, (rank, (suspicion.second.list_keys(), judgement)));
            }
        }
        judgements.into_values().map(|(_, judgement)| judgement)
    }

    fn judge_suspicion(
        &self,
        suspicion: &Suspicion,
        writes: &LostWrites,
        options: &ListOptions,
        gateway_count: usize,
    ) -> Judgement {
        let Suspicion { draw, first, second, kind, .. } = suspicion;
        let mut fault = self.find_round_fault(suspicion, options);
        let finding = match kind {
            SuspicionKind::RepeatedId { id } => {
                fault = writes.find_loss_fault(draw.position, options.faults).or(fault);
                create_repeated_id_finding(draw.position, second.receipt.first_position, id)
            }
            SuspicionKind::Repetition { second, has_equal_data, .. } => {
                let judge_repetition = |is_receipt_lost| {
                    suspicion.judge_repetition(*has_equal_data, is_receipt_lost, options.is_final)
                };
                let is_ambiguous = self.half_closed_waits.get_value(&draw.position).is_some()
                    || writes.has_unconfirmed_listing(first)
                    || suspicion.delivery == ReceiptDelivery::Unknown && judge_repetition(false).is_some();
                match judge_repetition(suspicion.delivery != ReceiptDelivery::Probable) {
                    Some(Judgement::Correct) => return Judgement::Correct,
                    _ if suspicion.has_gap => return Judgement::Undecidable,
                    Some(judgement) => return judgement,
                    None if is_ambiguous => return Judgement::Undecidable,
                    None => {}
                }
                create_redraw_finding((draw.position, draw.round), (second.position, second.round))
            }
            SuspicionKind::LateBets { bets } => {
                // `may_be_timely` holds for any bet on an unseen draw until a gateway has answered its probe.
                let has_unprobed_bet = bets.values().any(|bet| bet.commit_times.is_empty());
                let bets = bets.iter().filter(|(_, bet)| !bet.may_be_timely());
                if bets.clone().next().is_none() {
                    return if has_unprobed_bet { second.judge_unprobed() } else { Judgement::Correct };
                }
                if bets.clone().all(|(_, bet)| bet.is_unchecked) {
                    return Judgement::Undecidable;
                }
                // A gateway that has not answered the probe may have got an earlier attempt, or been down at one.
                let checked_bets =
                    bets.filter(|(_, bet)| !bet.is_unchecked && bet.gateways.len() >= gateway_count);
                let positions = Vec::from_iter(checked_bets.map(|(position, _)| position.0));
                if positions.is_empty() {
                    return second.judge_unprobed();
                }
                let event = format!(
                    "The bet at position {} was first sent after the draw at position {} on its key was saved, \
                     while that draw was pending",
                    positions[0], draw.position
                );
                Finding::new(FindingName::BetAfterDraw, [draw.position.0].into_iter().chain(positions), event)
            }
        };
        Judgement::Defect(Box::new(
            second.describe_finding(Finding { fault, ..finding }, first.list_records()),
        ))
    }

    /// A draw that is not overdue would be pending without any fault.
    fn find_round_fault(&self, suspicion: &Suspicion, options: &ListOptions) -> Option<String> {
        let draw = suspicion.is_overdue.then_some(suspicion.draw)?;
        match self.withheld_writes.range(..=draw.position).next_back() {
            Some((_, &(end_position, id))) if draw.position.0 < end_position => {
                describe_fault(options.faults, id)
            }
            _ => {
                let Suspicion { first, second, .. } = suspicion;
                let start_unix_ms = first.clock_offset.convert_to_local(draw.due_unix_ms);
                let end_unix_ms = second.clock_offset.convert_to_local(second.start_unix_ms);
                find_delaying_fault(options.faults, FaultEffect::DelaysRounds, start_unix_ms, end_unix_ms)
            }
        }
    }
}
