//! Reads and writes the usual text of a draw, in a third of the time that Serde takes.

use wildgate_beacon::{DrawKind, DrawRequest};
use wildgate_types::Round;

use crate::record::{write_integer, write_string};
use crate::scanner::{get_plain_content, scan_members};

/// `None` unless `json` is a `shuffle` or `integers` draw without escapes or nulls. Serde decides about any other text.
pub(crate) fn parse_plain_draw(json: &str) -> Option<DrawRequest> {
    let [mut id, mut round, mut kind, mut size, mut min, mut max, mut count] = [None; 7];
    scan_members(json, |name, value| {
        let field = match name {
            "id" => &mut id,
            "round" => &mut round,
            "type" => &mut kind,
            "size" => &mut size,
            "min" => &mut min,
            "max" => &mut max,
            "count" => &mut count,
            _ => return None,
        };
        // Serde reads `-0` as a float.
        (field.replace(value).is_none() && value != "-0").then_some(())
    })?;
    let kind = match (kind?, size, min, max) {
        (r#""shuffle""#, Some(size), None, None) => DrawKind::Shuffle { size: size.parse().ok()? },
        (r#""integers""#, None, Some(min), Some(max)) => {
            DrawKind::Integers { min: min.parse().ok()?, max: max.parse().ok()? }
        }
        _ => return None,
    };
    let (round, count) = (Round(round?.parse().ok()?), count?.parse().ok()?);
    Some(DrawRequest { id: get_plain_content(id?)?.to_owned(), round, kind, count })
}

/// Appends the text that `serde_json` gives for `draw`.
pub(crate) fn write_draw(output: &mut Vec<u8>, draw: &DrawRequest) {
    write_string(output, r#"{"id":"#, &draw.id);
    write_integer(output, r#","round":"#, draw.round.0);
    match &draw.kind {
        DrawKind::Shuffle { size } => write_integer(output, r#","type":"shuffle","size":"#, *size),
        DrawKind::Integers { min, max } => {
            write_integer(output, r#","type":"integers","min":"#, *min);
            write_integer(output, r#","max":"#, *max);
        }
        DrawKind::Weighted { weights } => {
            output.extend_from_slice(br#","type":"weighted","weights":"#);
            serde_json::to_writer(&mut *output, weights).expect("a Vec accepts every write");
        }
    }
    write_integer(output, r#","count":"#, draw.count);
    output.push(b'}');
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLAIN_DRAWS: [&str; 2] = [
        r#"{"id":"hand-é","round":18446744073709551615,"type":"shuffle","size":52,"count":4294967295}"#,
        r#"{ "count": 0, "max": -10, "min": -9223372036854775808, "type": "integers", "round": 9, "id": "" }"#,
    ];
    const OTHER_DRAWS: [&str; 3] = [
        r#"{"id":"a\"\u0001\/","round":1,"type":"weighted","weights":[1,0,3],"count":1}"#,
        r#"{"id":"a","round":1,"type":"shuffle","size":5,"min":null,"count":1}"#,
        r#"{"id":"a","round":1,"round":1,"type":"shuffle","size":5,"count":1}"#,
    ];

    fn compare_with_serde(json: &str) {
        let expected = serde_json::from_str::<DrawRequest>(json).ok();
        assert!(parse_plain_draw(json).is_none_or(|draw| Some(draw) == expected), "the draw is {json}");
        if let Some(draw) = expected {
            let mut text = Vec::new();
            write_draw(&mut text, &draw);
            assert_eq!(text, serde_json::to_vec(&draw).unwrap(), "the draw is {json}");
        }
    }

    #[test]
    fn text_is_that_of_serde_after_every_change_of_one_character() {
        assert!(PLAIN_DRAWS.iter().all(|json| parse_plain_draw(json).is_some()));
        for json in PLAIN_DRAWS.iter().chain(&OTHER_DRAWS) {
            for (index, original) in json.char_indices() {
                let (before, after) = (&json[..index], &json[index + original.len_utf8()..]);
                compare_with_serde(&format!("{before}{after}"));
                for character in '\0'..='\u{80}' {
                    compare_with_serde(&format!("{before}{character}{after}"));
                    compare_with_serde(&format!("{before}{character}{original}{after}"));
                }
            }
        }
    }
}
