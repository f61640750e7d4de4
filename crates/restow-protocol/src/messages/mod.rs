//! The requests that nodes serve, one file per service.
