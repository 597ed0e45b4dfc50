//! The faults in force and the schedule of those to come: a state machine without IO or a clock.
//!
//! The controller changes the plan, and the machines replicate it. Times are milliseconds on the network clock, which
//! starts at launch; no wall clock decides when a fault starts or ends.

mod app_activity;
mod deferred_losses;
pub mod effects;
mod launch_faults;
mod persistent_state;
mod validation;
mod write_triggers;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wildgate_directives::shared_counters::SharedCounters;
use wildgate_types::{Behavior, ValidatorIndex};

pub use self::app_activity::AppCounters;
pub use self::launch_faults::READY_TIMEOUT;
pub use self::persistent_state::{Adoption, PersistentFaultState};
pub use self::validation::validate_scenario;
use wildgate_scenario::Scenario;
use wildgate_scenario::UpcomingFault;
use wildgate_scenario::fault::{
    Disk, DurationOrigin, Effect, Fault, FaultId, FaultRecord, FaultType, Selector, UnfiredFault,
};
use wildgate_scenario::input::{FieldError, TimeSpan, check_field};
use wildgate_scenario::seeded::shuffle_items;

const MAX_ACTIVE_FAULT_COUNT: usize = 2_000;
/// The time between the attempts to start a postponed fault.
const POSTPONEMENT_MS: u64 = 500;
/// Bounds the number of concurrent commands whose repeats are recognized.
const MAX_COMMAND_COUNT: usize = 64;
/// How long after its end a short fault is still applied once, by a machine that gets it only then.
const LATE_START_MS: u64 = 1_000;

/// One instant on the network clock and on the wall clock, with the leader at that instant.
#[derive(Clone, Copy, Debug, Default)]
pub struct Timestamp {
    pub clock_ms: u64,
    pub unix_ms: u64,
    pub leader: Option<ValidatorIndex>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ActiveFault {
    pub record: FaultRecord,
    end_clock_ms: Option<u64>,
    /// For a wipe or rollback of validators, the number of that loss for each target.
    loss_numbers: Vec<u64>,
    schedule_index: Option<usize>,
    /// The `at_write` of the faults that start once this one has selected a write.
    trigger_number: Option<u64>,
    /// See `RequestFault::shared_counters`.
    shared_counters: Option<SharedCounters>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct DiskLoss {
    validator_index: u16,
    number: u64,
    disk: Disk,
}

impl ActiveFault {
    /// Empty while the change of disks is deferred.
    fn list_losses(&self) -> impl Iterator<Item = DiskLoss> {
        self.record.targets.iter().zip(&self.loss_numbers).filter_map(|(&validator_index, &number)| {
            let Effect::Crash { disk } = self.record.fault.effect else { return None };
            (!self.record.is_disk_change_deferred).then_some(DiskLoss { validator_index, number, disk })
        })
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct ScheduledFault {
    fault: Fault,
    /// The next start, in milliseconds after ready.
    next_start_ms: Option<u64>,
    /// The earliest next attempt of a postponed start, in milliseconds after ready.
    retry_ms: u64,
    /// Why the fault has not started yet; `None` once it has.
    unfired_reason: Option<String>,
    /// The fault is suspended until these validators have recovered from the losses with these numbers, or a later fault
    /// has taken their state again.
    awaited_validators: BTreeMap<u16, u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FaultPlan {
    /// Counts the launches from 1. The clock and the schedule start again with each.
    pub launch_number: u64,
    /// Random for each launch. The gateways of a copy select one on-demand round with it.
    #[serde(default)]
    pub round_seed: u64,
    pub ready_clock_ms: Option<u64>,
    pub active: Vec<ActiveFault>,
    /// The losses of expired faults stay due until recovery, because a fault can expire before its target's machine gets it.
    expired_losses: Vec<DiskLoss>,
    pub heal_count: u64,
    /// The `request_id` of each recent start and heal, newest first, with the fault that it has started.
    recent_commands: Vec<(u32, Option<FaultId>)>,
    pub lasting: PersistentFaultState,
    /// The scenario's `hostile` faults that a command has ended early.
    pub healed_hostility: Vec<FaultRecord>,
    last_id: FaultId,
    /// The count of faults from the control API, which seeds their choices.
    request_count: u64,
    schedule: Vec<ScheduledFault>,
    is_resumed: bool,
}

impl ScheduledFault {
    fn get_due_ms(&self) -> Option<u64> {
        Some(self.next_start_ms?.max(self.retry_ms))
    }

    fn postpone_until_ready(&mut self) {
        self.next_start_ms = Some(0);
        self.unfired_reason = Some("it was postponed until the resumed network is ready".into());
    }

    fn explain_unfired(&mut self, reason: String) {
        if let Some(unfired_reason) = &mut self.unfired_reason {
            *unfired_reason = reason;
        }
    }
}

/// Why a fault cannot start.
enum Refusal {
    Final(FieldError),
    /// It can start once validators have recovered.
    Temporary(FieldError),
}

fn to_milliseconds(span: TimeSpan) -> u64 {
    span.to_duration().as_millis() as u64
}

impl FaultPlan {
    /// Starts the faults that have no `at`.
    pub fn new(scenario: &Scenario, lasting: PersistentFaultState) -> Self {
        Self::create_plan(scenario, lasting, false)
    }

    /// The plan of a machine that has no committed one yet. It has no faults and no schedule.
    pub fn create_empty(lasting: PersistentFaultState) -> Self {
        Self { lasting, ..Self::default() }
    }

    /// The launch that follows `previous`, with the `reported` state of the machines. After a network's first launch, the
    /// wipes and rollbacks wait until it is ready: only then are the logs open and the losses on all machines known.
    pub fn create_launch(
        scenario: &Scenario,
        previous: Option<&Self>,
        reported: &PersistentFaultState,
        has_run: bool,
    ) -> Self {
        let mut lasting = previous.map_or(reported, |previous| &previous.lasting).clone();
        lasting.merge_facts(reported);
        let is_resumed = has_run || lasting != PersistentFaultState::default();
        let plan = Self::create_plan(scenario, lasting, is_resumed);
        let (launch_number, last_id) =
            previous.map_or((0, 0), |previous| (previous.launch_number, previous.last_id));
        // A command for a fault of an earlier launch must not end one that another command starts.
        Self { launch_number: launch_number + 1, last_id: last_id.max(plan.last_id), ..plan }
    }

    fn create_plan(scenario: &Scenario, mut lasting: PersistentFaultState, is_resumed: bool) -> Self {
        let create_entry = |fault: Fault| ScheduledFault {
            next_start_ms: fault.at.or(fault.every).map(to_milliseconds),
            retry_ms: 0,
            unfired_reason: Some("its start time was not reached".into()),
            awaited_validators: BTreeMap::new(),
            fault,
        };
        let schedule: Vec<_> = scenario.list_faults().into_iter().map(create_entry).collect();
        // Another release may have divided the same hostile count among other entries.
        let has_other_count = |(&index, targets): (&usize, &Vec<u16>)| {
            schedule.get(index).is_none_or(|entry| {
                matches!(entry.fault.selector, Selector::Count(count) if usize::from(count) != targets.len())
            })
        };
        if lasting.hostile_targets.iter().any(has_other_count) {
            lasting.forget_schedule();
        }
        let mut launch_indexes: Vec<_> =
            (0..schedule.len()).filter(|index| schedule[*index].fault.starts_at_launch()).collect();
        // A count chooses among honest validators, so listed hostile ones come first, then chosen ones.
        launch_indexes.sort_by_key(|index| {
            let fault = &schedule[*index].fault;
            (fault.get_type() != FaultType::Hostile, matches!(fault.selector, Selector::Count(_)))
        });
        let mut plan = Self { lasting, schedule, is_resumed, ..Self::default() };
        for index in launch_indexes {
            if is_resumed && plan.schedule[index].fault.destroys_validator_state() {
                plan.schedule[index].postpone_until_ready();
            } else {
                plan.fire_entry(scenario, index, None, &BTreeSet::new(), Timestamp::default());
            }
        }
        plan.start_write_triggers(scenario);
        plan
    }

    /// Fails if a fault that starts at launch was refused. A postponed one starts later.
    pub fn check_launch(mut self) -> anyhow::Result<()> {
        self.schedule.retain(|entry| entry.fault.starts_at_launch() && entry.next_start_ms != Some(0));
        self.list_unfired().first().map_or(Ok(()), |unfired| Err(anyhow::anyhow!("cannot start {unfired}")))
    }

    /// The wipes and rollbacks due for validator `index`, each with its loss number. One from which the validator
    /// has recovered no longer counts toward the limit, so it is left out.
    pub fn list_due_losses(&self, index: u16) -> impl Iterator<Item = (u64, Disk)> {
        let losses =
            self.active.iter().flat_map(ActiveFault::list_losses).chain(self.expired_losses.iter().copied());
        losses
            .filter(move |loss| {
                loss.validator_index == index && !self.lasting.is_recovered_from(index, loss.number)
            })
            .map(|loss| (loss.number, loss.disk))
    }

    pub fn list_records(&self) -> impl Iterator<Item = &FaultRecord> {
        self.active.iter().map(|active| &active.record)
    }

    pub fn list_unfired(&self) -> Vec<UnfiredFault> {
        let describe_entry = |entry: &ScheduledFault| {
            entry.unfired_reason.clone().map(|reason| UnfiredFault {
                fault: entry.fault.clone(),
                reason,
                is_cancelled: entry.next_start_ms.is_none()
                    && (entry.fault.at_write.is_none() || self.heal_count > 0),
            })
        };
        self.schedule.iter().filter_map(describe_entry).collect()
    }

    pub fn list_upcoming(&self) -> Vec<UpcomingFault> {
        let describe_entry = |entry: &ScheduledFault| {
            Some(UpcomingFault { start_ms: entry.get_due_ms()?, fault: entry.fault.clone() })
        };
        let mut upcoming: Vec<_> = self.schedule.iter().filter_map(describe_entry).collect();
        upcoming.sort_by_key(|fault| fault.start_ms);
        upcoming
    }

    pub fn get_next_end_ms(&self) -> Option<u64> {
        self.active.iter().filter_map(|active| active.end_clock_ms).min()
    }

    pub fn get_next_start_ms(&self) -> Option<u64> {
        Some(self.ready_clock_ms? + self.schedule.iter().filter_map(ScheduledFault::get_due_ms).min()?)
    }

    pub fn remove_expired(&mut self, clock_ms: u64) {
        self.remove_expired_except_new(clock_ms, |_| false);
    }

    /// As `remove_expired`, but a fault for which `is_new` holds stays for another `LATE_START_MS`.
    fn remove_expired_except_new(&mut self, clock_ms: u64, is_new: impl Fn(FaultId) -> bool) {
        let is_expired = |active: &mut ActiveFault| {
            let Some(elapsed_ms) = active.end_clock_ms.and_then(|end_ms| clock_ms.checked_sub(end_ms)) else {
                return false;
            };
            elapsed_ms >= LATE_START_MS || !is_new(active.record.id)
        };
        for expired in self.active.extract_if(.., is_expired) {
            self.expired_losses.extend(expired.list_losses());
        }
        self.expired_losses.retain(|loss| !self.lasting.is_recovered_from(loss.validator_index, loss.number));
        // The latest loss of each kind suffices, which bounds the list.
        self.expired_losses
            .sort_by_key(|loss| (loss.validator_index, loss.disk, std::cmp::Reverse(loss.number)));
        self.expired_losses.dedup_by_key(|loss| (loss.validator_index, loss.disk));
    }

    /// As `remove_expired`, for a plan that replaces `previous`. A new fault that has expired during its commit stays.
    pub fn remove_expired_since(&mut self, previous: &Self, clock_ms: u64) {
        let was_deferred =
            |id| previous.list_records().any(|record| record.id == id && record.is_disk_change_deferred);
        self.remove_expired_except_new(clock_ms, |id| id > previous.last_id || was_deferred(id));
    }

    /// Runs `command` unless this plan has had one with `request_id`. Returns the fault that the first one has started.
    pub fn run_command_once<E>(
        &mut self,
        request_id: Option<u32>,
        command: impl FnOnce(&mut Self) -> Result<Option<FaultId>, E>,
    ) -> Result<Option<FaultId>, E> {
        if let Some((_, fault_id)) = self.recent_commands.iter().find(|(id, _)| Some(*id) == request_id) {
            return Ok(*fault_id);
        }
        let fault_id = command(self)?;
        self.recent_commands.splice(..0, request_id.map(|id| (id, fault_id)));
        self.recent_commands.truncate(MAX_COMMAND_COUNT);
        Ok(fault_id)
    }

    /// Starts the scheduled faults that are due. Repeats that were missed are skipped. The state of the `unavailable`
    /// validators is unknown.
    pub fn fire_due(&mut self, scenario: &Scenario, unavailable: &BTreeSet<u16>, now: Timestamp) {
        let Some(elapsed_ms) = self.ready_clock_ms.and_then(|ready_ms| now.clock_ms.checked_sub(ready_ms))
        else {
            return;
        };
        for index in 0..self.schedule.len() {
            let entry = &mut self.schedule[index];
            let Some(start_ms) = entry.next_start_ms else { continue };
            if start_ms.max(entry.retry_ms) > elapsed_ms {
                continue;
            }
            let compute_next =
                |period_ms: u64| start_ms + ((elapsed_ms - start_ms) / period_ms + 1) * period_ms;
            entry.next_start_ms = entry.fault.every.map(to_milliseconds).map(compute_next);
            // A postponed start at launch selects the targets that it would have had.
            let is_launch_start = entry.fault.starts_at_launch() && start_ms == 0;
            self.end_write_trigger(index);
            self.fire_entry(scenario, index, (!is_launch_start).then_some(start_ms), unavailable, now);
        }
    }

    /// Starts a fault from the control API.
    pub fn start_requested(
        &mut self,
        scenario: &Scenario,
        fault: Fault,
        now: Timestamp,
    ) -> Result<FaultId, FieldError> {
        for (field, is_set) in [
            ("at", fault.at.is_some()),
            ("at_write", fault.at_write.is_some()),
            ("every", fault.every.is_some()),
            ("duration_from", fault.duration_from != DurationOrigin::Start),
        ] {
            check_field!(!is_set, field, "applies only in a scenario file; this fault would start at once");
        }
        fault.validate_for(scenario)?;
        let targets = self.select_targets(
            scenario,
            &fault,
            &format!("request {}", self.request_count),
            &BTreeSet::new(),
            now,
        )?;
        if let Err(Refusal::Final(error) | Refusal::Temporary(error)) =
            self.check_limits(scenario, &fault, &targets)
        {
            return Err(error);
        }
        let id = self.start_fault(fault, targets, now).record.id;
        self.request_count += 1;
        Ok(id)
    }

    /// Whether `id` is in the range of the ids so far.
    pub fn is_known_id(&self, id: FaultId) -> bool {
        (1..=self.last_id).contains(&id)
    }

    /// Returns `false` if `id` is unknown. Ending a fault twice is not an error.
    pub fn end_fault(&mut self, id: FaultId) -> bool {
        if !self.is_known_id(id) {
            return false;
        }
        self.end_early(|active| active.record.id == id);
        true
    }

    pub fn heal_all(&mut self) {
        self.end_early(|_| true);
        self.heal_count += 1;
        self.cancel_schedule();
    }

    fn cancel_schedule(&mut self) {
        for entry in &mut self.schedule {
            if (entry.next_start_ms.take().is_some() || entry.fault.at_write.is_some())
                && entry.unfired_reason.is_some()
            {
                entry.unfired_reason = Some("`heal` cancelled it".into());
            }
        }
    }

    fn end_early(&mut self, is_selected: impl Fn(&ActiveFault) -> bool) {
        for ended in self.active.extract_if(.., |active| is_selected(active)) {
            let is_known = self.healed_hostility.iter().any(|record| record.fault == ended.record.fault);
            if ended.record.is_from_scenario
                && ended.record.fault.get_type() == FaultType::Hostile
                && !is_known
            {
                self.healed_hostility.push(ended.record);
            }
        }
    }

    fn fire_entry(
        &mut self,
        scenario: &Scenario,
        index: usize,
        scheduled_ms: Option<u64>,
        unavailable: &BTreeSet<u16>,
        now: Timestamp,
    ) {
        let fault = self.schedule[index].fault.clone();
        let targets = match self.lasting.hostile_targets.get(&index) {
            Some(targets) => Ok(targets.clone()),
            None => self.select_targets(
                scenario,
                &fault,
                &format!("entry {index} {scheduled_ms:?}"),
                unavailable,
                now,
            ),
        };
        let checked_targets = self
            .check_suspension(index)
            .and(targets.map_err(Refusal::Final))
            .and_then(|targets| self.check_limits(scenario, &fault, &targets).map(|()| targets))
            .and_then(|targets| {
                self.check_availability(scenario, index, &targets, unavailable).map(|()| targets)
            });
        let entry = &mut self.schedule[index];
        match checked_targets {
            Ok(targets) => {
                entry.unfired_reason = None;
                if fault.get_type() == FaultType::Hostile {
                    self.lasting.hostile_targets.insert(index, targets.clone());
                }
                let started = self.start_fault(fault, targets, now);
                started.schedule_index = Some(index);
                started.record.is_from_scenario = true;
                started.record.scheduled_ms = scheduled_ms;
            }
            Err(Refusal::Temporary(error)) => {
                tracing::debug!(index, %error, "a scheduled fault was postponed");
                entry.next_start_ms = Some(scheduled_ms.unwrap_or(0));
                entry.retry_ms =
                    now.clock_ms.saturating_sub(self.ready_clock_ms.unwrap_or(0)) + POSTPONEMENT_MS;
                entry.explain_unfired(format!("it was postponed: {error}"));
            }
            Err(Refusal::Final(error)) => {
                tracing::warn!(index, %error, "a scheduled fault was refused");
                entry.explain_unfired(format!("it was refused: {error}"));
            }
        }
    }

    fn check_suspension(&mut self, index: usize) -> Result<(), Refusal> {
        let recovering = self.list_recovering();
        let awaited = &mut self.schedule[index].awaited_validators;
        awaited.retain(|validator, loss_number| {
            recovering.contains(validator) && self.lasting.get_loss_number(*validator) == *loss_number
        });
        if awaited.is_empty() {
            return Ok(());
        }
        let problem =
            format!("{:?} need a quorum to recover their state first", Vec::from_iter(awaited.keys()));
        Err(Refusal::Temporary(FieldError { field: "validators".into(), problem }))
    }

    fn select_targets(
        &self,
        scenario: &Scenario,
        fault: &Fault,
        label: &str,
        unavailable: &BTreeSet<u16>,
        now: Timestamp,
    ) -> Result<Vec<u16>, FieldError> {
        let role = fault.get_target_role();
        let all_indexes = 0..scenario.get_node_count(role);
        let targets: BTreeSet<u16> = match &fault.selector {
            Selector::Indexes(indexes) => indexes.iter().copied().collect(),
            Selector::All => all_indexes.collect(),
            Selector::Leader => {
                check_field!(
                    now.leader.is_some(),
                    "validators",
                    "is \"leader\", but no running validator reports one"
                );
                now.leader.iter().map(|leader| leader.0).collect()
            }
            Selector::Count(count) => {
                let mut candidates = shuffle_items(scenario.get_seed(), label, all_indexes);
                let is_reused =
                    |index: u16| fault.get_type() == FaultType::Hostile && self.lasting.is_reusable(index);
                candidates.retain(|index| {
                    is_reused(*index) || self.lasting.list_behaviors(role.to_identity(*index)).is_empty()
                });
                let honest_count = candidates.len();
                check_field!(
                    honest_count >= usize::from(*count),
                    "validators",
                    "has count {count}, but only {honest_count} validators have never been hostile"
                );
                // Overlapping faults add up: nodes that already have a fault are chosen last. A loss would wait for an unavailable one.
                candidates.sort_by_cached_key(|index| {
                    let is_blocked = fault.destroys_validator_state() && unavailable.contains(index);
                    (
                        is_blocked,
                        self.list_records().any(|record| record.has_target(role, *index)),
                        !is_reused(*index),
                    )
                });
                candidates.into_iter().take((*count).into()).collect()
            }
        };
        Ok(targets.into_iter().collect())
    }

    fn check_limits(&self, scenario: &Scenario, fault: &Fault, targets: &[u16]) -> Result<(), Refusal> {
        if self.active.len() >= MAX_ACTIVE_FAULT_COUNT {
            let problem = format!("cannot start: {MAX_ACTIVE_FAULT_COUNT} faults are in force");
            return Err(Refusal::Final(FieldError { field: "type".into(), problem }));
        }
        if self.lasting.is_raised_by(fault, targets) {
            self.check_lasting_limits(scenario, fault, targets)?;
        }
        // Before a network's first start, no validator has a state to recover.
        let has_state = self.is_resumed || self.ready_clock_ms.is_some();
        if has_state && (fault.destroys_validator_state() || withholds_votes_indefinitely(fault)) {
            self.check_recovery_limit(scenario, targets).map_err(Refusal::Temporary)?;
        }
        Ok(())
    }

    fn check_lasting_limits(
        &self,
        scenario: &Scenario,
        fault: &Fault,
        targets: &[u16],
    ) -> Result<(), Refusal> {
        let lasting = &self.lasting;
        if fault.destroys_validator_state() {
            lasting.check_loss_limit(scenario, targets).map_err(Refusal::Temporary)?;
        } else {
            lasting.check_hostile_limit(scenario, targets).map_err(Refusal::Final)?;
        }
        if fault.get_type() == FaultType::Hostile || fault.is_rollback() {
            lasting.check_byzantine_limit(scenario, targets, BTreeSet::new()).map_err(Refusal::Final)?;
            lasting
                .check_byzantine_limit(scenario, targets, lasting.list_rolled_back())
                .map_err(Refusal::Temporary)?;
        }
        Ok(())
    }

    /// A validator that has lost its state recovers only while a quorum of others votes, so the end of its fault would not
    /// end the outage, whichever fault comes first. A `hostile` fault with a `duration` only delays the recovery.
    fn check_recovery_limit(&self, scenario: &Scenario, targets: &[u16]) -> Result<(), FieldError> {
        let records = self.list_records().filter(|record| withholds_votes_indefinitely(&record.fault));
        let withholders: BTreeSet<u16> = records.flat_map(|record| record.targets.iter().copied()).collect();
        let (lost, limit) = (self.lasting.list_lost(), scenario.get_fault_limit());
        let total = BTreeSet::from_iter(withholders.iter().chain(&lost).chain(targets)).len();
        check_field!(
            total <= limit.into(),
            "validators",
            "would leave {total} validators that do not vote, and beyond {limit} none recovers. Choose fewer or hostile \
             ones, wait for the recovery, or give the hostile faults a duration. Hostile and withholding votes: {:?}. \
             Not yet recovered: {:?}",
            Vec::from_iter(&withholders),
            Vec::from_iter(&lost)
        );
        Ok(())
    }

    fn start_fault(&mut self, fault: Fault, targets: Vec<u16>, now: Timestamp) -> &mut ActiveFault {
        self.lasting.record_fault(&fault, &targets);
        let lost_targets = targets.iter().filter(|_| fault.destroys_validator_state());
        let loss_numbers = lost_targets.map(|index| self.lasting.get_loss_number(*index)).collect();
        let end_clock_ms = match fault.duration_from {
            DurationOrigin::Start => fault.duration.map(|duration| now.clock_ms + to_milliseconds(duration)),
            DurationOrigin::BeaconRequest => None,
        };
        let is_shared = matches!(&fault.effect, Effect::Request { filter, .. } if !filter.per_key);
        let shared_counters = is_shared
            .then(|| SharedCounters { has_one_target: targets.len() == 1, ..SharedCounters::default() });
        self.last_id += 1;
        let record = FaultRecord {
            id: self.last_id,
            request_count: matches!(fault.effect, Effect::Request { .. }).then_some(0),
            selected_requests: Vec::new(),
            is_from_scenario: false,
            is_disk_change_deferred: false,
            fault,
            targets,
            scheduled_ms: None,
            start_unix_ms: now.unix_ms,
            end_unix_ms: None,
        };
        self.active.push_mut(ActiveFault {
            record,
            end_clock_ms,
            loss_numbers,
            schedule_index: None,
            trigger_number: None,
            shared_counters,
        })
    }
}

fn withholds_votes_indefinitely(fault: &Fault) -> bool {
    fault.duration.is_none() && fault.list_behaviors().iter().any(Behavior::withholds_votes)
}

#[cfg(test)]
mod tests;
