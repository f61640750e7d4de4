mod coverage_model;
mod feed_model;
mod keys;
mod sorted_runs;
mod store;
