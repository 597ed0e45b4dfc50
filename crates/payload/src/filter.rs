//! Selects records by `kind` and `key`, from their canonical text and without parsing `data`.

/// A record's `kind` or `key` as it stands in the canonical text: from the quote before the field's name to the
/// quote after its value. Equal values have equal labels, and no `kind` has the label of a `key`.
pub type Label<'a> = &'a [u8];

const KIND_PREFIX: &[u8] = br#""kind":""#;
const KEY_PREFIX: &[u8] = br#""key":""#;

/// The label that starts with `prefix` after the first byte of `text`, which is `{` or a comma.
fn read_label<'a>(text: &'a [u8], prefix: &[u8]) -> Option<Label<'a>> {
    let field = text.get(1..).filter(|field| field.starts_with(prefix))?;
    let mut index = prefix.len();
    loop {
        match field.get(index)? {
            b'"' => return Some(&field[..=index]),
            b'\\' => index += 2,
            _ => index += 1,
        }
    }
}

/// The labels of the `kind` and the `key` of the canonical text `record`.
pub fn read_labels(record: &[u8]) -> [Option<Label<'_>>; 2] {
    let kind = read_label(record, KIND_PREFIX);
    [kind, kind.and_then(|kind| read_label(&record[1 + kind.len()..], KEY_PREFIX))]
}

/// The default passes every record.
#[derive(Clone, Debug, Default)]
pub struct LabelFilter {
    /// The required labels, in the order of [`read_labels`].
    labels: [Option<Vec<u8>>; 2],
}

impl LabelFilter {
    pub fn new(kind: Option<&str>, key: Option<&str>) -> Self {
        let build_label = |(name, value): (_, Option<&str>)| {
            Some(format!(r#""{name}":{}"#, serde_json::Value::from(value?)).into_bytes())
        };
        Self { labels: [("kind", kind), ("key", key)].map(build_label) }
    }

    pub fn is_empty(&self) -> bool {
        self.list_labels().next().is_none()
    }

    /// The labels that a matching record has.
    pub fn list_labels(&self) -> impl Iterator<Item = Label<'_>> {
        self.labels.iter().flatten().map(Vec::as_slice)
    }

    /// `record` is canonical text.
    pub fn is_match(&self, record: &[u8]) -> bool {
        self.is_empty()
            || (self.labels.iter().zip(read_labels(record)))
                .all(|(required, actual)| required.is_none() || required.as_deref() == actual)
    }
}
