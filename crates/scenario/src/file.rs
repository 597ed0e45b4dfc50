//! Reads scenario files, and renders their errors with the offending line.

use std::fs::File;
use std::io::Read;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use miette::{GraphicalReportHandler, GraphicalTheme, LabeledSpan, NamedSource};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use toml::Spanned;
use toml::de::{DeTable, DeValue};

use crate::fault::{Fault, FaultFields};
use crate::input::{FieldError, normalize_name, suggest_name, translate_type_names};
use crate::scenario::Scenario;

const MAX_FILE_BYTES: u64 = 1 << 20;

pub struct ScenarioFile {
    pub name: String,
    pub text: String,
    /// Whether `text` has replacement characters for invalid bytes. They are harmless in comments.
    has_invalid_bytes: bool,
}

impl ScenarioFile {
    pub fn read_from(path: &Path) -> Result<Self> {
        let name = path.display().to_string();
        let mut bytes = Vec::new();
        File::open(path)
            .and_then(|file| file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes))
            .with_context(|| format!("cannot read scenario {name}"))?;
        ensure!(bytes.len() as u64 <= MAX_FILE_BYTES, "scenario {name} exceeds {MAX_FILE_BYTES} bytes");
        let (text, _, has_invalid_bytes) = encoding_rs::UTF_8.decode(&bytes);
        // A failed download or template step must not silently become a network without faults.
        ensure!(
            !text.trim().is_empty(),
            "scenario {name} is empty; for the defaults, use `--scenario healthy`"
        );
        Ok(Self { name, text: text.into_owned(), has_invalid_bytes })
    }

    pub fn has_key(&self, key: &str) -> bool {
        self.parse_document().is_ok_and(|document| document.get_ref().contains_key(key))
    }

    pub fn parse_scenario(&self) -> Result<Scenario> {
        #[derive(Deserialize)]
        struct FaultList {
            #[serde(default)]
            faults: Vec<FaultFields>,
        }
        // Inside Serde, a fault's error would have the span of its whole table and not of its field.
        for (index, fields) in self.deserialize_document::<FaultList>()?.faults.into_iter().enumerate() {
            Fault::try_from(fields)
                .map_err(|error| self.render_field_error(&error.locate_in_faults(index)))?;
        }
        let mut scenario: Scenario = self.deserialize_document()?;
        if let Some(preset) = scenario.preset
            && !self.has_key("beacon_mode")
        {
            scenario.beacon_mode = preset.get_beacon_mode();
        }
        Ok(scenario)
    }

    fn deserialize_document<T: DeserializeOwned>(&self) -> Result<T> {
        let document = toml::de::Deserializer::from(self.parse_document()?);
        T::deserialize(document).map_err(|error| self.render_toml_error(&error))
    }

    pub fn render_field_error(&self, error: &FieldError) -> anyhow::Error {
        let span = self.parse_document().ok().and_then(|document| find_span(document, &error.field));
        self.render_error(error.to_string(), span)
    }

    fn parse_document(&self) -> Result<Spanned<DeTable<'_>>> {
        let mut document = DeTable::parse(&self.text).map_err(|error| self.render_syntax_error(&error))?;
        self.normalize_keys(document.get_mut())?;
        Ok(document)
    }

    fn normalize_keys(&self, table: &mut DeTable<'_>) -> Result<()> {
        for (mut key, mut value) in std::mem::take(table) {
            let children = match value.get_mut() {
                DeValue::Array(items) => items.iter_mut().map(Spanned::get_mut).collect(),
                child => vec![child],
            };
            for child in children {
                match child {
                    DeValue::Table(child) => self.normalize_keys(child)?,
                    DeValue::String(text)
                        if self.has_invalid_bytes && text.contains(char::REPLACEMENT_CHARACTER) =>
                    {
                        let message = format!("`{key}` has invalid bytes; save the file as UTF-8");
                        return Err(self.render_error(message, Some(key.span())));
                    }
                    _ => {}
                }
            }
            *key.get_mut() = normalize_name(key.get_ref()).into();
            if table.insert(key.clone(), value).is_some() {
                return Err(self.render_error(format!("duplicate key `{key}`"), Some(key.span())));
            }
        }
        Ok(())
    }

    /// Text that is pasted from a web page can have a no-break space, which the excerpt shows as a space.
    fn render_syntax_error(&self, error: &toml::de::Error) -> anyhow::Error {
        let excerpt = error.span().and_then(|span| self.text.get(span)).unwrap_or_default();
        let Some(space) = excerpt.chars().find(|c| c.is_whitespace() && !c.is_ascii()) else {
            return self.render_toml_error(error);
        };
        let message =
            format!("U+{:04X} is not whitespace in TOML; replace it with a space", u32::from(space));
        self.render_error(message, error.span())
    }

    fn render_toml_error(&self, error: &toml::de::Error) -> anyhow::Error {
        // Serde lists the unknown key and then the valid ones, each in backticks.
        let names: Vec<String> = error.message().split('`').skip(1).step_by(2).map(String::from).collect();
        let message = match names.split_first() {
            Some((key, valid_keys)) if error.message().starts_with("unknown field") => {
                format!("unknown key `{key}`; {}", suggest_name(key, valid_keys))
            }
            _ => translate_type_names(&error.message().replace(
                "map, expected a sequence",
                "table, expected a list; start each fault with `[[faults]]`",
            )),
        };
        self.render_error(message, error.span())
    }

    fn render_error(&self, message: String, span: Option<Range<usize>>) -> anyhow::Error {
        let labels: Vec<_> = span.into_iter().map(LabeledSpan::underline).collect();
        let report = miette::miette!(labels = labels, "{message}")
            .with_source_code(NamedSource::new(&self.name, self.text.clone()));
        let handler =
            GraphicalReportHandler::new_themed(GraphicalTheme::unicode_nocolor()).with_wrap_lines(false);
        let mut rendered = String::new();
        handler.render_report(&mut rendered, report.as_ref()).expect("a String accepts every write");
        anyhow!("invalid scenario {}\n{}", self.name, rendered.trim_end())
    }
}

/// The span of the value at `path`, or of its innermost ancestor that the document has.
fn find_span(document: Spanned<DeTable<'_>>, path: &str) -> Option<Range<usize>> {
    let root = DeValue::Table(document.into_inner());
    let ancestors = path.split('.').scan(&root, |parent, segment| {
        let child =
            segment.parse::<usize>().map_or_else(|_| parent.get(segment), |index| parent.get(index))?;
        *parent = child.get_ref();
        Some(child.span())
    });
    ancestors.last()
}
