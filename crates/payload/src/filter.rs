//! Selects records by `kind` and `key`, from their canonical text and without parsing `data`.

/// A record's `kind` or `key` as it stands in the canonical text: from the quote before the field's name to the
/// quote after its value. Equal values have equal labels, and no `kind` has the label of a `key`.
pub type Label<'a> = &'a [u8];

const KIND_PREFIX: &[u8] = br#""kind":""#;
const KEY_PREFIX: &[u8] = br#""key":""#;
/// Bounds what one key adds to an index.
const MAX_INDEXED_PREFIX_COUNT: usize = 3;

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

/// The prefixes of the label `key` that an index holds: those up to each of its first separators, `/` or `:`.
pub fn list_indexed_prefixes(key: Label<'_>) -> impl Iterator<Item = &[u8]> {
    let separators = memchr::memchr2_iter(b'/', b':', &key[KEY_PREFIX.len()..]);
    separators.take(MAX_INDEXED_PREFIX_COUNT).map(|index| &key[..=KEY_PREFIX.len() + index])
}

fn build_label(name: &str, value: &str) -> Vec<u8> {
    format!(r#""{name}":{}"#, serde_json::Value::from(value)).into_bytes()
}

/// The default passes every record.
#[derive(Clone, Debug, Default)]
pub struct LabelFilter {
    /// The required labels, in the order of [`read_labels`].
    labels: [Option<Vec<u8>>; 2],
    /// The required start of the key's label.
    key_prefix: Option<Vec<u8>>,
}

impl LabelFilter {
    pub fn new(kind: Option<&str>, key: Option<&str>) -> Self {
        let labels = [("kind", kind), ("key", key)].map(|(name, value)| Some(build_label(name, value?)));
        Self { labels, key_prefix: None }
    }

    /// Also requires a key that starts with `prefix`.
    #[must_use]
    pub fn with_key_prefix(self, prefix: Option<&str>) -> Self {
        let mut key_prefix = prefix.map(|prefix| build_label("key", prefix));
        // Without its closing quote, a label is a prefix of the labels of all longer keys.
        key_prefix.as_mut().map(Vec::pop);
        Self { key_prefix, ..self }
    }

    pub fn is_empty(&self) -> bool {
        self.get_search_text().is_none()
    }

    /// The labels that a matching record has.
    pub fn list_labels(&self) -> impl Iterator<Item = Label<'_>> {
        self.labels.iter().flatten().map(Vec::as_slice)
    }

    /// The start of the label of a matching record's key, unless the filter has the whole key.
    pub fn get_key_prefix(&self) -> Option<&[u8]> {
        self.key_prefix.as_deref().filter(|_| self.labels[1].is_none())
    }

    /// The labels and the [indexed prefix](list_indexed_prefixes) that a matching record has.
    pub fn list_index_terms(&self) -> impl Iterator<Item = &[u8]> {
        let prefix = self.key_prefix.as_deref().and_then(|prefix| list_indexed_prefixes(prefix).last());
        self.list_labels().chain(prefix)
    }

    /// The most selective text that a matching record contains.
    pub fn get_search_text(&self) -> Option<&[u8]> {
        let [kind, key] = &self.labels;
        key.as_deref().or(self.key_prefix.as_deref()).or(kind.as_deref())
    }

    /// `record` is canonical text.
    pub fn is_match(&self, record: &[u8]) -> bool {
        if self.is_empty() {
            return true;
        }
        let labels @ [_, key] = read_labels(record);
        self.labels
            .iter()
            .zip(labels)
            .all(|(required, actual)| required.is_none() || required.as_deref() == actual)
            && self.key_prefix.as_ref().is_none_or(|prefix| key.is_some_and(|key| key.starts_with(prefix)))
    }
}
