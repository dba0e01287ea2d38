//! Configures and runs rolldown, and converts its output and diagnostics.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use rolldown::{
    AttachDebugInfo, Bundler, BundlerOptions, CodeSplittingMode, ExperimentalOptions, OutputFormat, Platform,
    ResolveOptions, SourceMapType, StrictMode, TreeshakeOptions,
};
use rolldown_common::{InlineConstOption, OptimizationOption, Output};
use rolldown_error::{BuildDiagnostic, DiagnosticOptions, EventKind};

use crate::commonjs::restore_directives;
use crate::plugin::AliasPlugin;
use crate::pruning::prune_packages;
use crate::receivers::{ReceiverPass, find_receiver_names};
use crate::{Bundle, BundleError};

/// The embedded package's name, which is also the directory of its modules in source maps.
const SERVER_PACKAGE: &str = "@curlew/server";
/// The specifier under which the entry module of `@curlew/server` imports the application.
const APPLICATION_SPECIFIER: &str = "curlew:application";
/// The parser recurses on nested expressions, so its threads get more than the default stack.
const WORKER_STACK_BYTES: usize = 64 << 20;

/// Where a bundle runs.
#[derive(Clone, Copy)]
pub(crate) enum Target {
    /// The interpreter, starting at this module of `@curlew/server`.
    Interpreter(&'static str),
    Browser,
}

/// Bundles the file `entry` for `target`.
pub(crate) fn build_bundle(
    entry: &Path,
    target: Target,
    aliases: &[(&str, &Path)],
) -> Result<Bundle, BundleError> {
    let entry_id = resolve_module_id(entry)?;
    let directory = Path::new(&entry_id).parent().unwrap_or(Path::new("/")).to_owned();
    let aliases = aliases
        .iter()
        .map(|&(specifier, path)| Ok((specifier.to_owned(), resolve_module_id(path)?)))
        .collect::<Result<Vec<_>, BundleError>>()?;
    let embedded_prefix = format!("{}/", directory.join(SERVER_PACKAGE).display());
    let mut plugin = AliasPlugin {
        aliases,
        embedded_prefix,
        receiver_pass: ReceiverPass::Unchanged,
        targets_interpreter: matches!(target, Target::Interpreter(_)),
        has_namespace: Arc::default(),
    };
    let input = match target {
        Target::Browser => entry_id,
        Target::Interpreter(entry_module) => {
            plugin.aliases.push((format!("{SERVER_PACKAGE}/testing"), plugin.format_embedded_id("testing")));
            plugin.aliases.push((SERVER_PACKAGE.to_owned(), plugin.format_embedded_id("index")));
            plugin.aliases.push((APPLICATION_SPECIFIER.to_owned(), entry_id));
            plugin.format_embedded_id(entry_module)
        }
    };
    let build = link_modules(create_options(input, &directory, target), plugin, &directory);

    // A runtime cannot block a thread of another runtime, which the caller's may be.
    std::thread::scope(|scope| {
        let run_build = || {
            let runtime = tokio::runtime::Builder::new_multi_thread()
                .worker_threads(2)
                .thread_stack_size(WORKER_STACK_BYTES)
                .build();
            runtime.map_err(BundleError::Runtime)?.block_on(build)
        };
        let thread =
            std::thread::Builder::new().stack_size(WORKER_STACK_BYTES).spawn_scoped(scope, run_build);
        thread.map_err(BundleError::Runtime)?.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

fn resolve_module_id(path: &Path) -> Result<String, BundleError> {
    match path.canonicalize() {
        Ok(absolute_path) => Ok(absolute_path.to_string_lossy().into_owned()),
        Err(error) => Err(BundleError::MissingFile { path: path.to_owned(), error }),
    }
}

fn create_options(input: String, directory: &Path, target: Target) -> BundlerOptions {
    // A package's browser build needs no Node module. Its worker build, if it has one, needs no DOM either.
    let (platform, format, conditions): (_, _, &[&str]) = match target {
        Target::Interpreter(_) => (Platform::Neutral, OutputFormat::Iife, &["worker", "browser"]),
        Target::Browser => (Platform::Browser, OutputFormat::Esm, &["browser"]),
    };
    let create_names = |names: &[&str]| names.iter().map(|&name| name.to_owned()).collect();
    BundlerOptions {
        input: Some(vec![input.into()]),
        cwd: Some(directory.to_owned()),
        // Source map paths are relative to this output directory. Nothing is written to it.
        dir: Some(".".to_owned()),
        platform: Some(platform),
        format: Some(format),
        strict: Some(StrictMode::Always),
        code_splitting: Some(CodeSplittingMode::Bool(false)),
        // Each of these three optimizations changes the result of some valid programs: see journal/bugs/bundler-optimizations.md.
        treeshake: TreeshakeOptions::Boolean(false),
        minify: Some(false.into()),
        optimization: Some(OptimizationOption {
            inline_const: Some(InlineConstOption::Bool(false)),
            ..Default::default()
        }),
        keep_names: Some(true),
        sourcemap: Some(SourceMapType::Hidden),
        sourcemap_exclude_sources: Some(true),
        // Packages test this variable without checking that `process` exists.
        define: Some(
            [("process.env.NODE_ENV".to_owned(), "\"production\"".to_owned())].into_iter().collect(),
        ),
        resolve: Some(ResolveOptions {
            condition_names: Some(create_names(conditions)),
            main_fields: Some(create_names(&["browser", "module", "main"])),
            alias_fields: Some(vec![create_names(&["browser"])]),
            ..Default::default()
        }),
        experimental: Some(ExperimentalOptions {
            attach_debug_info: Some(AttachDebugInfo::None),
            ..Default::default()
        }),
        ..Default::default()
    }
}

/// Builds the bundle, and builds it again if a function that may read `this` has lost its module's namespace.
async fn link_modules(
    options: BundlerOptions,
    plugin: AliasPlugin,
    directory: &Path,
) -> Result<Bundle, BundleError> {
    let run_pass = |receiver_pass| {
        run_rolldown(options.clone(), AliasPlugin { receiver_pass, ..plugin.clone() }, directory)
    };
    let bundle = run_pass(ReceiverPass::Unchanged).await?;
    if !plugin.has_namespace.load(Ordering::Relaxed) {
        return Ok(bundle);
    }
    let names = find_receiver_names(&run_pass(ReceiverPass::Probe).await?.code);
    if names.is_empty() { Ok(bundle) } else { run_pass(ReceiverPass::Keep(names)).await }
}

async fn run_rolldown(
    options: BundlerOptions,
    plugin: AliasPlugin,
    directory: &Path,
) -> Result<Bundle, BundleError> {
    let create_error = |diagnostics: Vec<BuildDiagnostic>, input_files| {
        let mut messages: Vec<_> =
            diagnostics.iter().map(|item| format_diagnostic(item, directory)).collect();
        messages.sort();
        BundleError::InvalidSource { messages, input_files }
    };
    let mut bundler = Bundler::with_plugins(options.clone(), vec![Arc::new(plugin.clone())])
        .map_err(|errors| create_error(errors.into_vec(), Vec::new()))?;
    let result = bundler.generate().await;
    let mut input_files: Vec<_> = bundler
        .watch_files()
        .iter()
        .map(|id| PathBuf::from(id.as_str()))
        .filter(|path| path.is_absolute() && !path.starts_with(directory.join(SERVER_PACKAGE)))
        .collect();
    input_files.sort();

    let mut output = match result {
        Ok(output) => output,
        Err(errors) => return Err(create_error(errors.into_vec(), input_files)),
    };
    // rolldown only warns of an unresolved package, and of syntax that it translates inexactly.
    output.warnings.retain(|warning| {
        matches!(
            warning.kind(),
            EventKind::UnresolvedImport | EventKind::ToleratedTransform | EventKind::UnsupportedFeatureError
        )
    });
    if output.warnings.iter().any(is_unresolved_import)
        && resolves_without_dead_code(options, plugin.clone()).await
    {
        output.warnings.retain(|warning| !is_unresolved_import(warning));
    }
    if !output.warnings.is_empty() {
        return Err(create_error(output.warnings, input_files));
    }
    let chunk = output.assets.iter().find_map(|asset| match asset {
        Output::Chunk(chunk) => Some(chunk),
        Output::Asset(_) => None,
    });
    let chunk = chunk.expect("one entry without code splitting produces one chunk");
    let (code, map) = prune_packages(chunk, directory, &plugin.receiver_pass)
        .unwrap_or_else(|| (chunk.code.clone(), chunk.map.clone()));
    let code = restore_directives(&code);
    Ok(Bundle { code, source_map: map.map(|map| map.to_json_string()).unwrap_or_default(), input_files })
}

/// Returns whether every import resolves without the dead branches, such as those that `process.env.NODE_ENV` disables.
/// Only the warnings of this optimizing build are used.
async fn resolves_without_dead_code(options: BundlerOptions, plugin: AliasPlugin) -> bool {
    let options = BundlerOptions { treeshake: TreeshakeOptions::Boolean(true), ..options };
    let Ok(mut bundler) = Bundler::with_plugins(options, vec![Arc::new(plugin)]) else { return false };
    bundler.generate().await.is_ok_and(|output| !output.warnings.iter().any(is_unresolved_import))
}

fn is_unresolved_import(warning: &BuildDiagnostic) -> bool {
    matches!(warning.kind(), EventKind::UnresolvedImport)
}

fn format_diagnostic(diagnostic: &BuildDiagnostic, directory: &Path) -> String {
    let options = DiagnosticOptions { cwd: directory.to_owned() };
    let (title, details) = (diagnostic.to_message_with(&options), diagnostic.to_diagnostic_with(&options));
    let message = match diagnostic.kind() {
        EventKind::UnresolvedImport => {
            title + " (check the path or install the package; Node built-in modules are not available)"
        }
        // Only the rendered diagnostic has the cause, such as an invalid package.json.
        EventKind::ResolveError => details.convert_to_string(false),
        // An error at the first byte has no location.
        EventKind::JsonParseError => format!("an imported JSON file is invalid: {title}"),
        _ => title,
    };
    match details.get_primary_location() {
        Some((file, line, column, _)) => format!("{file}:{line}:{}: {message}", column + 1),
        None => message,
    }
}
