//! Instances of compiled programs, and the process-wide pool of idle ones.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use restow_types::{Error, Result};
use wasmtime::{Global, InstancePre, Memory, Store, Trap, TypedFunc};

use crate::layout::*;
use crate::limits::MAX_ROW_STEPS;

/// The limit on the memory size of all idle instances. A small program's instance counts about 2 MiB, of
/// which a few pages are resident.
const MAX_IDLE_BYTES: usize = 128 << 20;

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
                let layout = &instance.program.layout;
                idle_bytes += layout.get_program_memory_bytes() + layout.get_host_memory_bytes();
                idle_bytes > MAX_IDLE_BYTES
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
        for (slot, word) in self.get_mask_words().iter_mut().zip(mask) {
            *slot = word.to_le_bytes();
        }
        match self.batch_loop.call(&mut self.store, ()) {
            Ok(0) => {}
            Ok(_) => {
                return Err(Error::invalid_input(
                    "the program is stateful: it returned with a changed mutable global; a verdict may depend \
                     only on the arguments of its row, so use local variables",
                ));
            }
            Err(error) => return Err(self.describe_trap(&error)),
        }
        for (verdict, slot) in verdicts.iter_mut().zip(self.get_mask_words()) {
            *verdict |= u64::from_le_bytes(*slot);
        }
        Ok(())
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
