mod container;
mod directory;
mod fixtures;
mod model;
mod specification;
mod table;
