//! The configuration file: TOML whose keys are the long options of `node` and `init`.
//!
//! Its values become the parser's defaults, so an option and an environment variable both override them.

use anyhow::{Context, bail, ensure};
use clap::{Arg, ArgAction, Command};
use std::{
    any::TypeId,
    error::Error,
    ffi::OsString,
    fs::File,
    io::Read,
    path::{Path, PathBuf},
};
use toml::de::{DeTable, DeValue};

const MAX_FILE_BYTES: usize = 1 << 20;
/// The subcommands whose options are keys, besides the global options.
const CONFIGURED_SUBCOMMANDS: [&str; 2] = ["node", "init"];

/// A validated key with its values.
struct Setting {
    key: String,
    values: Vec<OsString>,
}

/// Makes the settings in `path` the defaults of `parser`. Subcommands other than `node` and `init` take only
/// `data-dir`, where they find the API's address and token.
pub fn apply_configuration(parser: Command, subcommand: &str, path: &Path) -> anyhow::Result<Command> {
    let text = read_text(path).with_context(|| format!("cannot read the configuration file {path:?}"))?;
    let mut settings = parse_settings(&parser, &text, path.parent().unwrap_or(path))
        .with_context(|| format!("invalid configuration file {path:?}"))?;
    settings.retain(|setting| CONFIGURED_SUBCOMMANDS.contains(&subcommand) || setting.key == "data-dir");
    Ok(set_defaults(parser, &settings))
}

fn read_text(path: &Path) -> anyhow::Result<String> {
    let mut text = String::new();
    File::open(path)?.take(MAX_FILE_BYTES as u64 + 1).read_to_string(&mut text)?;
    ensure!(text.len() <= MAX_FILE_BYTES, "it exceeds the limit of {MAX_FILE_BYTES} bytes");
    Ok(text)
}

fn parse_settings(parser: &Command, text: &str, base_directory: &Path) -> anyhow::Result<Vec<Setting>> {
    let subcommands = CONFIGURED_SUBCOMMANDS.iter().filter_map(|name| parser.find_subcommand(name));
    let options = parser.get_arguments().chain(subcommands.flat_map(Command::get_arguments));
    let options: Vec<_> = options.filter(|option| option.get_long() != Some("config")).collect();
    let table = DeTable::parse(text)?.into_inner();
    let settings = table.iter().map(|(key, value)| {
        let line_number = text.bytes().take(key.span().start).filter(|&byte| byte == b'\n').count() + 1;
        let key = key.get_ref().to_string();
        let values = find_option(&options, &key)
            .and_then(|option| convert_values(option, value.get_ref(), base_directory))
            .with_context(|| format!("line {line_number}: key {key:?}"))?;
        Ok(Setting { key, values })
    });
    settings.collect()
}

fn find_option<'a>(options: &[&'a Arg], key: &str) -> anyhow::Result<&'a Arg> {
    options.iter().copied().find(|option| option.get_long() == Some(key)).with_context(|| {
        let mut keys: Vec<_> = options.iter().filter_map(|option| option.get_long()).collect();
        keys.sort_unstable();
        keys.dedup();
        format!("unknown key; expected one of {}", keys.join(", "))
    })
}

fn convert_values(option: &Arg, value: &DeValue, base_directory: &Path) -> anyhow::Result<Vec<OsString>> {
    match value {
        DeValue::Array(items) if matches!(option.get_action(), ArgAction::Append) => {
            items.iter().map(|item| convert_value(option, item.get_ref(), base_directory)).collect()
        }
        _ => Ok(vec![convert_value(option, value, base_directory)?]),
    }
}

fn convert_value(option: &Arg, value: &DeValue, base_directory: &Path) -> anyhow::Result<OsString> {
    let text = match (value, option.get_action().takes_values()) {
        (DeValue::Boolean(value), false) => return Ok(value.to_string().into()),
        (_, false) => bail!("expected true or false, got a value of type {}", value.type_str()),
        (DeValue::String(text), true) => text.to_string(),
        (DeValue::Integer(integer), true) => i64::from_str_radix(integer.as_str(), integer.radix())?.to_string(),
        (_, true) => bail!("expected a string or an integer, got a value of type {}", value.type_str()),
    };
    validate_value(option, &text)?;
    let is_path = option.get_value_parser().type_id() == TypeId::of::<PathBuf>();
    Ok(if is_path { base_directory.join(text).into() } else { text.into() })
}

/// Parses `text` now, because the parser's own error for a default would blame the command line.
fn validate_value(option: &Arg, text: &str) -> anyhow::Result<()> {
    let validator = Command::new("listcast").arg(Arg::new("value").value_parser(option.get_value_parser().clone()));
    let Err(error) = validator.try_get_matches_from(["listcast", "--", text]) else { return Ok(()) };
    bail!("invalid value {text:?}: {}", error.source().map_or_else(|| error.kind().to_string(), ToString::to_string))
}

fn set_defaults(command: Command, settings: &[Setting]) -> Command {
    let set_default = |option: Arg| match settings.iter().find(|setting| option.get_long() == Some(&setting.key)) {
        Some(setting) => option.required(false).default_values(&setting.values),
        None => option,
    };
    command.mut_args(set_default).mut_subcommands(|subcommand| set_defaults(subcommand, settings))
}
