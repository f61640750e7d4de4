mod container;
mod directory;
mod fixtures;
mod model;
mod planner;
mod specification;
mod table;
