//! The steps of one `FaultStart`.

use super::*;

type RequestStep = StartStep<Result<FaultId, FieldError>>;

/// Machine 0 of 3, in a network that tolerates 2 lost validators.
struct Coordinator {
    scenario: Scenario,
    plan: FaultPlan,
    start: FaultStart,
    now: Moment,
}

impl Coordinator {
    fn new() -> Self {
        let scenario = parse_scenario(json!({"validators": 7}));
        let now = Moment { machine_count: 3, ..Moment::default() };
        Self { plan: create_ready_plan(&scenario), scenario, start: FaultStart::default(), now }
    }

    fn advance_start(&mut self, fault: &Fault) -> RequestStep {
        self.start.advance_start(&mut self.plan, self.now, |plan, now| {
            plan.start_requested(&self.scenario, fault.clone(), now)
        })
    }

    fn reserve_fault(&mut self, fault: &Fault) {
        for is_reserved in [false, true] {
            assert!(matches!(self.advance_start(fault), StartStep::Exchange));
            assert_eq!(!self.list_reserved().is_empty(), is_reserved);
        }
    }

    fn receive_reservation(&mut self, validators: &[u16]) {
        self.plan.lasting.replace_reservation(1, vec![(build_wipe(validators), validators.to_vec())]);
    }

    fn list_reserved(&self) -> Vec<u16> {
        Vec::from_iter(self.plan.lasting.include_reservations().list_lost())
    }
}

fn build_wipe(validators: &[u16]) -> Fault {
    serde_json::from_value(json!({"type": "crash", "disk": "wipe", "validators": validators})).unwrap()
}

#[test]
fn start_repeats_the_exchange_after_a_response_with_a_new_reservation() {
    let (mut coordinator, wipe) = (Coordinator::new(), build_wipe(&[0]));
    coordinator.reserve_fault(&wipe);
    coordinator.receive_reservation(&[1]);
    assert!(matches!(coordinator.advance_start(&wipe), StartStep::Exchange));
    assert!(matches!(coordinator.advance_start(&wipe), StartStep::Finish(_, Ok(_))));
}

#[test]
fn conflict_releases_the_reservation_during_the_backoff() {
    let (mut coordinator, wipe) = (Coordinator::new(), build_wipe(&[0]));
    coordinator.reserve_fault(&wipe);
    coordinator.receive_reservation(&[1, 2]);
    assert!(matches!(coordinator.advance_start(&wipe), StartStep::Backoff));
    assert_eq!(coordinator.list_reserved(), [1, 2]);

    coordinator.now.is_in_minority = true;
    assert!(matches!(coordinator.advance_start(&wipe), StartStep::Finish(_, Err(_))));
}

#[test]
fn single_machine_starts_a_wipe_without_an_exchange() {
    let mut coordinator = Coordinator::new();
    coordinator.now.machine_count = 1;
    assert!(matches!(coordinator.advance_start(&build_wipe(&[0])), StartStep::Finish(_, Ok(_))));
}

#[test]
fn fault_without_a_limit_starts_without_an_exchange_beside_an_earlier_wipe() {
    let mut coordinator = Coordinator::new();
    coordinator.plan.start_requested(&coordinator.scenario, build_wipe(&[0]), coordinator.now).unwrap();
    let stall = serde_json::from_value(json!({"type": "beacon_stall"})).unwrap();
    assert!(matches!(coordinator.advance_start(&stall), StartStep::Finish(_, Ok(_))));
}

#[test]
fn start_removes_expired_faults() {
    let mut coordinator = Coordinator::new();
    request_fault(
        &mut coordinator.plan,
        &coordinator.scenario,
        json!({"type": "beacon_stall", "duration": "1s"}),
    )
    .unwrap();
    coordinator.now.clock_ms = 1_000;
    coordinator.advance_start(&build_wipe(&[0]));
    assert_eq!(coordinator.plan.active, []);
}
