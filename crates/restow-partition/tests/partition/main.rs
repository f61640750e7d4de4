mod coverage_model;
mod feed_model;
mod keys;
mod many_segments;
mod ordered_merges;
mod sorted_runs;
mod store;
mod trimming_model;
