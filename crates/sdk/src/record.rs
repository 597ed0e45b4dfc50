//! Records as apps write and read them. `data` stays JSON text, so 64-bit integers are never rounded.

use serde::{Deserialize, Serialize};
use wildgate_beacon::DrawRequest;
use wildgate_payload::JsonText;
use wildgate_types::{Height, Position};

use crate::Error;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    pub kind: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    pub data: JsonText,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub draw: Option<DrawRequest>,
}

impl Record {
    /// Encodes `data` as `serde_json` does, so NaN and the infinities become `null`.
    pub fn new(kind: impl Into<String>, data: &(impl Serialize + ?Sized)) -> Result<Self, Error> {
        Ok(Self { kind: kind.into(), key: None, data: JsonText::from_value(data)?, draw: None })
    }

    #[must_use]
    pub fn with_key(self, key: impl Into<String>) -> Self {
        Self { key: Some(key.into()), ..self }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedRecord {
    pub position: Position,
    pub height: Height,
    pub kind: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    pub data: JsonText,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub draw: Option<DrawRequest>,
}

impl SavedRecord {
    pub fn parse_data<'a, T: Deserialize<'a>>(&'a self) -> Result<T, Error> {
        Ok(serde_json::from_str(self.data.get())?)
    }
}

/// The body of `POST /v1/records` for `records`, each of which is the JSON text of one record.
pub fn build_request_body(records: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Vec<u8> {
    let mut body = b"{\"records\":[".to_vec();
    for record in records {
        body.extend_from_slice(record.as_ref());
        body.push(b',');
    }
    body.pop_if(|last| *last == b',');
    body.extend_from_slice(b"]}");
    body
}
