//! Overlapping faults of every kind, drawn from a seed. The seed fixes the faults, but not their timing.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::support::*;

const ROUND_COUNT: usize = 6;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Terminate,
    Pause,
    Isolate,
    BlockInput,
    BlockOutput,
    Wipe,
}

use Fault::*;

const FAULTS: [Fault; 7] = [Kill, Terminate, Pause, Isolate, BlockInput, BlockOutput, Wipe];

fn inject_fault(cluster: &mut Cluster<'_>, fault: Fault, index: usize) -> Result<()> {
    let others = list_other_nodes(&[index]);
    match fault {
        Kill => cluster.kill_nodes(&[index])?,
        Terminate => assert!(cluster.nodes_mut()[index].terminate(TIMEOUT)?.success()),
        Pause => cluster.nodes_mut()[index].pause()?,
        Isolate => cluster.network().block_both_ways(&[index], &others),
        BlockInput => cluster.network().block_one_way(&others, &[index]),
        BlockOutput => cluster.network().block_one_way(&[index], &others),
        Wipe => cluster.wipe_node(index)?,
    }
    Ok(())
}

/// `FAULT_SEED` selects other faults, for a soak test.
#[test]
fn random_overlapping_faults_break_no_promise() {
    let mut random =
        StdRng::seed_from_u64(std::env::var("FAULT_SEED").map_or(1, |seed| seed.parse().unwrap()));
    let summary = Setup::with_proxies().run_under_load(async |cluster, _| {
        for _ in 0..ROUND_COUNT {
            let mut nodes = cluster.list_leader_first()?;
            let first_shuffled = usize::from(random.random_bool(0.7));
            nodes[first_shuffled..].shuffle(&mut random);
            let targets = &nodes[..random.random_range(1..=4)];
            for (rank, &index) in targets.iter().enumerate() {
                // Only a minority may lose its disks.
                let fault = FAULTS[random.random_range(0..FAULTS.len() - usize::from(rank >= 2))];
                eprintln!("{fault:?} {}", cluster.nodes()[index].name());
                inject_fault(cluster, fault, index)?;
                tokio::time::sleep(Duration::from_millis(random.random_range(0..400))).await;
            }
            if targets.len() <= 2 {
                for _ in 0..8 {
                    cluster.write_filler().await;
                }
            }
            cluster.network().heal_partitions();
            cluster.start_nodes(targets)?;
            targets.iter().try_for_each(|&index| cluster.nodes_mut()[index].resume())?;
            cluster.commit_increment().await;
            cluster.wait_until_ready()?;
        }
        Ok(())
    });
    assert_eq!(summary.gap_count, 0);
}
