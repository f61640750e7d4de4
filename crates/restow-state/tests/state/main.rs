mod container;
mod directory;
mod fixtures;
mod limits;
mod model;
mod planner;
mod specification;
mod table;
