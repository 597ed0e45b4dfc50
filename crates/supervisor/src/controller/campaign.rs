//! The side of the controller, or of a machine that tries to become it: a proposer and what the machines have told it.

use std::collections::BTreeMap;

use tokio::time::Instant;
use wildgate_plan::{FaultPlan, PersistentFaultState};

use super::messages::{Announcement, ExchangeRequest, Vote};
use crate::replication::{Epoch, Phase, Proposer, Version, VoteWeights};
use crate::{NetworkClock, State, Supervisor};

/// See `Proposer::get_step`.
pub(super) type ProposerStep = (Phase, Version, Version);

pub(super) struct Campaign {
    pub proposer: Proposer<FaultPlan>,
    failed_controller: Option<usize>,
    /// The step whose request this machine's own acceptor has had.
    own_step: Option<ProposerStep>,
    /// The union of the machines' `Vote::lasting`.
    pub reported_state: PersistentFaultState,
    has_network_run: bool,
    /// By machine, the `Vote::process_id` of the supervisors that have answered before any node of the network has run.
    initial_process_ids: BTreeMap<usize, u64>,
    /// By launch number, the clocks of the launches that machines run.
    launch_clocks: BTreeMap<u64, NetworkClock>,
    /// From the first proposal of a plan: its version, and the clock of its launch.
    launch: Option<(Version, NetworkClock)>,
    /// The next `Replica::confirmation_time`, once a majority has answered later requests.
    pub unconfirmed_time: Instant,
}

impl Campaign {
    pub fn has_committed_plan(&self) -> bool {
        let committed_version = self.proposer.get_committed_version();
        self.launch.as_ref().is_some_and(|(version, _)| *version <= committed_version)
    }

    /// `phase` is that of the request.
    pub fn handle_vote(&mut self, machine: usize, phase: Phase, vote: Vote) {
        let Vote { response, running_launch, has_run, process_id, lasting, first_incarnations } = vote;
        if self.launch.is_none() {
            self.initial_process_ids.insert(machine, process_id);
        }
        if let Some((launch_number, clock_ms)) = running_launch {
            self.launch_clocks.entry(launch_number).or_insert(NetworkClock::new(clock_ms));
        }
        if let Some(lasting) = lasting {
            self.reported_state.merge_from(&lasting);
        }
        self.has_network_run |= has_run;
        self.proposer.import_incarnations(first_incarnations);
        match response {
            Some(response) => self.proposer.handle_response(machine, phase, response),
            None => self.proposer.handle_failure(machine),
        }
    }
}

impl State {
    pub(super) fn create_announcement(
        &self,
        machine: usize,
        failed_controller: Option<usize>,
    ) -> Announcement {
        Announcement { machine, is_starting: !self.replica.has_plan(), failed_controller }
    }

    pub(super) fn create_exchange_request(&self, sender: usize, receiver: usize) -> Option<ExchangeRequest> {
        let campaign = self.links.campaign.as_ref()?;
        Some(ExchangeRequest {
            sender: self.create_announcement(sender, campaign.failed_controller),
            voter: self.replica.acceptor.get_voter(),
            request: campaign.proposer.create_request(receiver)?,
            clock_ms: campaign.launch.as_ref().map_or(0, |(_, clock)| clock.get_time_ms()),
            confirmed_height: self.get_confirmed_height(),
            catch_up_height: self.links.catch_up_height,
            report_id: None,
            initial_process_id: campaign
                .launch
                .as_ref()
                .and(campaign.initial_process_ids.get(&receiver).copied()),
        })
    }
}

impl Supervisor {
    /// Does nothing during a campaign. On a single machine, it returns as the controller.
    pub(super) fn start_campaign(&self, state: &mut State, failed_controller: Option<usize>) {
        if state.links.campaign.is_none() {
            self.create_campaign(state, failed_controller, Epoch::default());
        }
    }

    fn create_campaign(&self, state: &mut State, failed_controller: Option<usize>, known_epoch: Epoch) {
        let weights = VoteWeights::new(self.get_settings());
        state.replica.controller = None;
        state.links.campaign = Some(Campaign {
            proposer: Proposer::new(weights, known_epoch, rand::random()),
            failed_controller,
            own_step: None,
            reported_state: PersistentFaultState::default(),
            has_network_run: false,
            initial_process_ids: BTreeMap::new(),
            launch_clocks: BTreeMap::new(),
            launch: None,
            unconfirmed_time: Instant::now(),
        });
        self.advance_campaign(state);
    }

    /// Also restarts the timeout for the next one.
    pub(super) fn end_campaign(&self, state: &mut State) {
        state.replica.election_timer_start = Instant::now();
        if state.is_controller() {
            tracing::info!("this machine is no longer the controller");
        }
        if state.links.campaign.take().is_some() {
            state.links.close_connections();
        }
    }

    /// Call after each change of the proposer.
    pub(super) fn advance_campaign(&self, state: &mut State) {
        let own_machine = self.get_settings().machine;
        self.protocol_advanced.notify_waiters();
        while let Some(campaign) = &mut state.links.campaign {
            let (step, phase) = (campaign.proposer.get_step(), campaign.proposer.get_phase());
            if phase == Phase::Ended {
                return self.end_campaign(state);
            }
            // That epoch's candidate may have lost. Otherwise the machines refuse the new probes.
            if let Phase::Superseded(epoch) = phase {
                self.end_campaign(state);
                return self.create_campaign(state, None, epoch);
            }
            if campaign.own_step.replace(step) != Some(step) {
                let request =
                    state.create_exchange_request(own_machine, own_machine).expect("it has not ended");
                let vote = self.cast_own_vote(state, &request);
                if let Some(campaign) = &mut state.links.campaign {
                    campaign.handle_vote(own_machine, phase, vote);
                }
                state.links.wake_links();
            } else if !self.make_due_proposal(state) {
                return;
            }
        }
    }

    /// Makes the proposals that change no fault: the first one after the election, and those that admit machines.
    fn make_due_proposal(&self, state: &mut State) -> bool {
        let Some(campaign) = state.links.campaign.as_mut().filter(|campaign| campaign.proposer.can_propose())
        else {
            return false;
        };
        if campaign.launch.is_some() || !campaign.proposer.can_propose_value() {
            return campaign
                .proposer
                .needs_proposal()
                .then(|| campaign.proposer.propose_value(None))
                .is_some();
        }
        let previous = campaign.proposer.get_latest().value.as_ref();
        if previous.is_some() || campaign.has_network_run {
            campaign.initial_process_ids.clear();
        }
        let (plan, clock) = match previous.and_then(|plan| campaign.launch_clocks.remove(&plan.launch_number))
        {
            Some(clock) => (None, clock),
            // A machine that answers later may still run the launch.
            None if !campaign.proposer.is_round_complete() => return false,
            None => {
                let (scenario, reported_state) = (&self.get_settings().scenario, &campaign.reported_state);
                let mut plan =
                    FaultPlan::create_launch(scenario, previous, reported_state, campaign.has_network_run);
                plan.round_seed = rand::random();
                if campaign.has_network_run && self.has_other_machines() {
                    plan.lasting.record_resume(plan.round_seed);
                }
                (Some(plan), NetworkClock::new(0))
            }
        };
        tracing::info!(is_new_launch = plan.is_some(), "this machine has been elected as the controller");
        campaign.launch = Some((campaign.proposer.propose_value(plan), clock));
        state.replica.confirmation_time = Some(campaign.unconfirmed_time);
        state.links.deferral_time = Instant::now();
        true
    }
}
