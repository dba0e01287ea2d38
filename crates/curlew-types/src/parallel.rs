//! Lets code that starts no threads divide its work among the host's.

use std::sync::OnceLock;

/// Calls the function once with each number below the count, on as many threads as the host likes.
pub type RunParallel = fn(usize, &(dyn Fn(usize) + Sync));

/// A [`RunParallel`] that uses only the calling thread.
pub fn run_serially(count: usize, run: &(dyn Fn(usize) + Sync)) {
    (0..count).for_each(run);
}

/// Returns the result of `convert` for each of `items`, in their order.
pub fn map_in_parallel<Item: Sync, Converted: Send + Sync>(
    run_parallel: RunParallel,
    items: &[Item],
    convert: impl Fn(&Item) -> Converted + Sync,
) -> Vec<Converted> {
    if let [item] = items {
        return vec![convert(item)];
    }
    let results: Vec<OnceLock<Converted>> = items.iter().map(|_| OnceLock::new()).collect();
    run_parallel(items.len(), &|index| {
        results[index].get_or_init(|| convert(&items[index]));
    });
    results.into_iter().map(|result| result.into_inner().expect("the host ran every index")).collect()
}
