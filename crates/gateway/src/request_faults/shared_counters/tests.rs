use futures::future::join_all;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep};

use super::*;

const COUNTER_ID: u64 = wildgate_directives::shared_counters::COUNT_COUNTER_ID;
const COMMIT_TIME: Duration = Duration::from_secs(1);

/// A controller that loses, or delays beyond their timeout, a share `failure_rate` of the proposals or their responses.
struct ModelController {
    counters: SharedCounters,
    generator: StdRng,
    failure_rate: f64,
}

fn start_gateway(controller: &Arc<Mutex<ModelController>>, index: usize) -> Arc<PlanCounters> {
    let (controller, known) = (controller.clone(), controller.lock().counters.clone());
    let client = ControllerClient::from_sender(
        index as u16,
        Arc::new(move |proposal| {
            let (has_failed, delay) = {
                let ModelController { generator, failure_rate, .. } = &mut *controller.lock();
                let has_failed = generator.random_bool(*failure_rate);
                (has_failed, COMMIT_TIME * if has_failed { generator.random_range(0..5) } else { 1 })
            };
            let controller = controller.clone();
            let task = tokio::spawn(sleep(delay).map(move |()| {
                let counters = &mut controller.lock().counters;
                let is_committed = counters.apply_proposal(proposal);
                CounterResponse { is_committed, counters: Some(counters.clone()) }
            }));
            async move {
                if has_failed {
                    sleep(COMMIT_TIME).await;
                    anyhow::bail!("the proposal has timed out");
                }
                Ok(task.await?)
            }
            .boxed()
        }),
    );
    client.get_counters(1, &known, &NodeFaults::default(), |_, _| None)
}

fn create_controller(seed: u64, failure_rate: f64, has_one_target: bool) -> Arc<Mutex<ModelController>> {
    let counters = SharedCounters { has_one_target, ..SharedCounters::default() };
    Arc::new(ModelController { counters, generator: StdRng::seed_from_u64(seed), failure_rate }.into())
}

async fn take_turn(gateway: &Arc<PlanCounters>, limit: u64) -> bool {
    let change = |counts: &mut Counts, limits: &mut Counts| {
        (counts.get(&COUNTER_ID) < Some(&limit)).then(|| {
            *counts.entry(COUNTER_ID).or_default() += 1;
            limits.insert(COUNTER_ID, limit);
        })
    };
    gateway.take_turns(change).await.is_some()
}

#[tokio::test(start_paused = true)]
async fn only_requests_within_the_count_wait_and_they_share_commits() {
    let gateway = &start_gateway(&create_controller(0, 0.0, false), 0);
    let results = join_all((0..1_000).map(|index| async move {
        sleep(Duration::from_millis(index)).await;
        let start_time = Instant::now();
        (take_turn(gateway, 200).await, start_time.elapsed())
    }))
    .await;
    assert!(results[..200].iter().all(|&(is_selected, wait)| is_selected && wait <= 2 * COMMIT_TIME));
    assert_eq!(results[200..], [(false, Duration::ZERO); 800]);
}

#[tokio::test(start_paused = true)]
async fn count_is_exact_with_failed_proposals_dropped_requests_and_returned_turns() {
    for seed in 0..300 {
        let mut generator = StdRng::seed_from_u64(seed);
        let (gateway_count, limit) = (generator.random_range(1..=3), generator.random_range(1..40));
        let controller = create_controller(seed, 0.3, gateway_count == 1);
        let gateways = Vec::from_iter((0..gateway_count).map(|index| start_gateway(&controller, index)));
        let requests = (0..60).map(|_| {
            let gateway = &gateways[generator.random_range(0..gateway_count)];
            let [delay, timeout] = [(); 2].map(|()| Duration::from_millis(generator.random_range(0..8_000)));
            let is_returned = generator.random_bool(0.2);
            async move {
                sleep(delay).await;
                let is_selected = tokio::time::timeout(timeout, take_turn(gateway, limit)).await == Ok(true);
                if is_selected && is_returned {
                    gateway.return_turns(&[(COUNTER_ID, 1)].into()).await;
                } else if is_selected {
                    gateway.count_request();
                }
                u64::from(is_selected && !is_returned)
            }
        });
        let mut selected_count: u64 = join_all(requests).await.into_iter().sum();
        controller.lock().failure_rate = 0.0;
        sleep(20 * COMMIT_TIME).await;
        assert_eq!(controller.lock().counters.count_requests(), selected_count, "seed={seed}");
        let rebooted_gateway = start_gateway(&controller, 0);
        while take_turn(&rebooted_gateway, limit).await {
            selected_count += 1;
        }
        assert_eq!(selected_count, limit, "seed={seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn unused_turn_is_final_only_after_a_restart_of_its_gateway() {
    let controller = create_controller(0, 0.0, false);
    let gateway = start_gateway(&controller, 1);
    assert!(take_turn(&gateway, 2).await && take_turn(&gateway, 2).await);
    gateway.count_request();
    for (index, expected_turn_count) in [(0, 1), (1, 2)] {
        sleep(2 * COMMIT_TIME).await;
        assert!(!take_turn(&start_gateway(&controller, index), 2).await);
        sleep(2 * COMMIT_TIME).await;
        let counters = controller.lock().counters.clone();
        assert_eq!((counters.count_requests(), counters.count_final_turns()), (1, expected_turn_count));
    }
}
