//! Instances of compiled programs, and the process-wide pool of idle ones.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use restow_types::{Error, Result};
use wasmtime::{Global, InstancePre, Memory, Store, Trap, TypedFunc};

use crate::interruption::check_resumption;
use crate::layout::*;
use crate::limits::MAX_ROW_STEPS;
use crate::memory::get_idle_limit;

/// Idle instances, the least recently used first.
static IDLE_INSTANCES: Mutex<VecDeque<Instance>> = Mutex::new(VecDeque::new());

pub struct CompiledProgram {
    pub module: InstancePre<()>,
    pub layout: MemoryLayout,
}

impl std::fmt::Debug for CompiledProgram {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.layout.fmt(formatter)
    }
}

pub struct Instance {
    program: Arc<CompiledProgram>,
    store: Store<()>,
    host_memory: Memory,
    steps: Global,
    batch_loop: TypedFunc<(), i32>,
}

impl Instance {
    /// Takes an idle instance of `program`, or creates one.
    pub fn acquire(program: &Arc<CompiledProgram>) -> Result<Self> {
        let idle_instance = {
            let mut pool = IDLE_INSTANCES.lock();
            let index = pool.iter().rposition(|instance| Arc::ptr_eq(&instance.program, program));
            index.and_then(|index| pool.remove(index))
        };
        idle_instance.map_or_else(|| Self::create(program), Ok)
    }

    /// Returns an instance to the pool. Its last run must have succeeded.
    pub fn release(self) {
        let evicted_instances: Vec<_> = {
            let mut pool = IDLE_INSTANCES.lock();
            pool.push_back(self);
            let mut idle_bytes = 0;
            let last_evicted = pool.iter().rposition(|instance| {
                idle_bytes += instance.program.layout.get_instance_bytes();
                idle_bytes > get_idle_limit()
            });
            pool.drain(..last_evicted.map_or(0, |index| index + 1)).collect()
        };
        // Unmapping memory is slow, so it happens outside the lock.
        drop(evicted_instances);
    }

    fn create(program: &Arc<CompiledProgram>) -> Result<Self> {
        let mut store = Store::new(program.module.module().engine(), ());
        let instance = program.module.instantiate(&mut store).map_err(|error| match error.is::<Trap>() {
            true => Error::invalid_input(format!("the program cannot be instantiated: {error:#}")),
            false => Error::overloaded(format!("no memory for an instance of the program: {error:#}")),
        })?;
        let (Some(program_memory), Some(host_memory), Some(steps), Ok(batch_loop)) = (
            instance.get_memory(&mut store, PROGRAM_MEMORY_EXPORT),
            instance.get_memory(&mut store, HOST_MEMORY_EXPORT),
            instance.get_global(&mut store, STEPS_EXPORT),
            instance.get_typed_func(&mut store, BATCH_LOOP_EXPORT),
        ) else {
            return Err(Error::internal("the rewritten program lacks a host export"));
        };
        if program.layout.has_snapshot {
            // Both memories start as zeros, and untouched pages are not resident.
            let mut page = [0; 4096];
            for offset in (0..program.layout.declared_bytes).step_by(page.len()) {
                program_memory.read(&store, offset, &mut page).map_err(Error::internal)?;
                if page != [0; 4096] {
                    host_memory
                        .write(&mut store, SNAPSHOT_OFFSET + offset, &page)
                        .map_err(Error::internal)?;
                }
            }
        }
        Ok(Self { program: program.clone(), store, host_memory, steps, batch_loop })
    }

    pub fn get_host_memory(&mut self) -> &mut [u8] {
        self.host_memory.data_mut(&mut self.store)
    }

    /// Runs the rows of `mask` on the arguments in the host memory, and adds the kept rows to `verdicts`.
    pub fn run_rows(&mut self, mask: &[u64; CHUNK_WORDS], verdicts: &mut [u64; CHUNK_WORDS]) -> Result<()> {
        let mut pending_rows = *mask;
        loop {
            for (slot, word) in self.get_mask_words().iter_mut().zip(pending_rows) {
                *slot = word.to_le_bytes();
            }
            let paused_row = self.run_batch_loop()?;
            let last_word = paused_row.map_or(CHUNK_WORDS - 1, |row| row / 64);
            for (verdict, slot) in verdicts[..=last_word].iter_mut().zip(self.get_mask_words()) {
                *verdict |= u64::from_le_bytes(*slot);
            }
            let Some(row) = paused_row else { return Ok(()) };
            check_resumption()?;
            pending_rows[..last_word].fill(0);
            pending_rows[last_word] &= u64::MAX << (row % 64) << 1;
        }
    }

    /// Returns the row after which the loop paused, or `None` if it finished.
    fn run_batch_loop(&mut self) -> Result<Option<usize>> {
        match self.batch_loop.call(&mut self.store, ()) {
            Ok(0) => Ok(None),
            Ok(code @ FIRST_PAUSE_CODE..) => Ok(Some((code - FIRST_PAUSE_CODE) as usize)),
            Ok(_) => Err(Error::invalid_input(
                "the program is stateful: it returned with a changed mutable global; a verdict may depend only on \
                 the arguments of its row, so use local variables",
            )),
            Err(error) => Err(self.describe_trap(&error)),
        }
    }

    fn get_mask_words(&mut self) -> &mut [[u8; 8]] {
        self.get_host_memory()[MASK_OFFSET..][..CHUNK_WORDS * 8].as_chunks_mut().0
    }

    fn describe_trap(&mut self, error: &wasmtime::Error) -> Error {
        if self.steps.get(&mut self.store).i64().is_some_and(|remaining_steps| remaining_steps < 0) {
            return Error::invalid_input(format!(
                "the program exceeded the run time limit of {MAX_ROW_STEPS} steps on one row; check it for an \
                 endless loop"
            ));
        }
        Error::invalid_input(format!("the program failed on a row: {}", error.root_cause()))
    }
}
