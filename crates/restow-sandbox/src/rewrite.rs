//! Builds the module that runs: the instrumented program, the host memory and the batch loop.

use wasm_encoder::reencode::{Error, Reencode, RoundtripReencoder};
use wasm_encoder::{
    CodeSection, ConstExpr, ExportKind, ExportSection, FunctionSection, GlobalSection, GlobalType,
    MemorySection, MemoryType, Module, RawSection, TypeSection, ValType,
};
use wasmparser::{ExternalKind, FunctionBody, Parser, Payload};

use crate::analysis::Analysis;
use crate::batch_loop::generate_batch_loop;
use crate::instrument::{HostGlobals, instrument_body};
use crate::layout::*;

#[derive(Default)]
struct Sections<'a> {
    types: TypeSection,
    imports: Option<RawSection<'a>>,
    functions: FunctionSection,
    tables: Option<RawSection<'a>>,
    globals: GlobalSection,
    exports: ExportSection,
    elements: Option<RawSection<'a>>,
    bodies: Vec<FunctionBody<'a>>,
    data: Option<RawSection<'a>>,
}

/// Rewrites `binary`, which `analysis` has validated. Additions go last, so existing indexes stay valid.
pub fn rewrite_module(binary: &[u8], analysis: &Analysis, layout: MemoryLayout) -> Result<Vec<u8>, Error> {
    let mut sections = parse_sections(binary)?;
    let mut add_global = |val_type, value| {
        sections.globals.global(GlobalType { val_type, mutable: true, shared: false }, &value).len() - 1
    };
    let globals = HostGlobals {
        steps: add_global(ValType::I64, ConstExpr::i64_const(0)),
        dirty_start: add_global(ValType::I32, ConstExpr::i32_const(-1)),
        dirty_last: add_global(ValType::I32, ConstExpr::i32_const(0)),
        page_count: add_global(ValType::I32, ConstExpr::i32_const(layout.get_declared_page_count())),
    };

    let mut code = CodeSection::new();
    let mut bodies = Vec::new();
    for (body, parameter_count) in sections.bodies.iter().zip(&analysis.body_parameter_counts) {
        let body = instrument_body(body, *parameter_count, analysis, globals)?;
        code.function(&body.to_function());
        bodies.push(body);
    }
    code.function(&generate_batch_loop(&bodies[analysis.filter_body_index], analysis, layout, globals));
    sections.functions.function(sections.types.len());
    sections.types.ty().function([], [ValType::I32]);

    let mut memories = MemorySection::new();
    memories.memory(create_fixed_memory(layout.get_program_memory_bytes()));
    memories.memory(create_fixed_memory(layout.get_host_memory_bytes()));
    sections.exports.export(PROGRAM_MEMORY_EXPORT, ExportKind::Memory, PROGRAM_MEMORY);
    sections.exports.export(HOST_MEMORY_EXPORT, ExportKind::Memory, HOST_MEMORY);
    sections.exports.export(STEPS_EXPORT, ExportKind::Global, globals.steps);
    sections.exports.export(BATCH_LOOP_EXPORT, ExportKind::Func, analysis.function_count);

    let mut module = Module::new();
    module.section(&sections.types);
    copy_section(&mut module, sections.imports);
    module.section(&sections.functions);
    copy_section(&mut module, sections.tables);
    module.section(&memories).section(&sections.globals).section(&sections.exports);
    copy_section(&mut module, sections.elements);
    module.section(&code);
    copy_section(&mut module, sections.data);
    Ok(module.finish())
}

fn parse_sections(binary: &[u8]) -> Result<Sections<'_>, Error> {
    let mut sections = Sections::default();
    for payload in Parser::new(0).parse_all(binary) {
        let payload = payload?;
        let raw_section =
            payload.as_section().and_then(|(id, range)| Some(RawSection { id, data: binary.get(range)? }));
        match payload {
            Payload::TypeSection(reader) => {
                RoundtripReencoder.parse_type_section(&mut sections.types, reader)?
            }
            Payload::FunctionSection(reader) => {
                RoundtripReencoder.parse_function_section(&mut sections.functions, reader)?;
            }
            Payload::GlobalSection(reader) => {
                RoundtripReencoder.parse_global_section(&mut sections.globals, reader)?;
            }
            // `ref.func` is valid only for a declared function, and an export is a declaration.
            Payload::ExportSection(reader) => {
                for export in reader {
                    let export = export?;
                    if export.kind == ExternalKind::Func {
                        let name = sections.exports.len().to_string();
                        sections.exports.export(&name, ExportKind::Func, export.index);
                    }
                }
            }
            Payload::ImportSection(_) => sections.imports = raw_section,
            Payload::TableSection(_) => sections.tables = raw_section,
            Payload::ElementSection(_) => sections.elements = raw_section,
            Payload::DataSection(_) => sections.data = raw_section,
            Payload::CodeSectionEntry(body) => sections.bodies.push(body),
            _ => {}
        }
    }
    Ok(sections)
}

fn copy_section(module: &mut Module, section: Option<RawSection>) {
    if let Some(section) = section {
        module.section(&section);
    }
}

fn create_fixed_memory(byte_count: usize) -> MemoryType {
    let page_count = (byte_count / PAGE_BYTES) as u64;
    MemoryType {
        minimum: page_count,
        maximum: Some(page_count),
        memory64: false,
        shared: false,
        page_size_log2: None,
    }
}
