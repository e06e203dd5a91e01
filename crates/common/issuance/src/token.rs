//! The text that lets one machine join.

use base64_simd::URL_SAFE_NO_PAD;
use coravel_pki::Subject;
use coravel_types::{PublicKey, tagged};
use minicbor::{Decode, Encode};
use std::{fmt, str::FromStr};

/// Names the token's format version.
const PREFIX: &str = "coravel1.";

#[derive(Clone, Copy, Encode, Decode)]
#[cbor(transparent)]
pub struct TokenSecret(#[cbor(n(0), with = "minicbor::bytes")] pub [u8; 32]);

/// Only `secret` reaches the issuer, which decides by its own record of the token.
#[derive(Clone)]
pub struct JoinToken {
    /// `host:port`.
    pub issuer_address: String,
    pub authority: Subject,
    pub authority_key: PublicKey,
    /// The index of the one process that the token certifies. `None` lets the issuer choose.
    pub index: Option<u32>,
    pub secret: TokenSecret,
}

type EncodedFields = (String, String, PublicKey, Option<u32>, TokenSecret);

impl fmt::Display for JoinToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let fields: EncodedFields = (
            self.issuer_address.clone(),
            self.authority.to_string(),
            self.authority_key,
            self.index,
            self.secret,
        );
        let text = URL_SAFE_NO_PAD.encode_to_string(tagged::encode_value(&fields));
        write!(formatter, "{PREFIX}{text}")
    }
}

/// Ignores line breaks in the token, text before it, and a quote or a comment after it. No error
/// repeats the text, which is secret.
impl FromStr for JoinToken {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let encodings = Vec::from_iter(text.split(PREFIX).skip(1));
        let [encoding] = encodings[..] else {
            return Err(format!(
                "expected one token that starts with {PREFIX:?}, got {}; each machine takes one \
                 line of the output of `coravel issuer token`",
                encodings.len()
            ));
        };
        let encoding: String = encoding
            .chars()
            .filter(|character| !character.is_whitespace())
            .take_while(|&character| character.is_alphanumeric() || "-_".contains(character))
            .collect();
        decode_token(&encoding).ok_or_else(|| "the token is truncated or altered".to_owned())
    }
}

fn decode_token(text: &str) -> Option<JoinToken> {
    let bytes = URL_SAFE_NO_PAD.decode_to_vec(text).ok()?;
    let (issuer_address, authority, authority_key, index, secret): EncodedFields =
        tagged::decode_value(&bytes).ok()?;
    Some(JoinToken {
        issuer_address,
        authority: authority.parse().ok()?,
        authority_key,
        index,
        secret,
    })
}

#[test]
fn token_round_trips_and_no_truncation_parses() {
    let token = JoinToken {
        issuer_address: "admin.example:7001".to_owned(),
        authority: Subject::Root,
        authority_key: PublicKey([1; 32]),
        index: Some(4),
        secret: TokenSecret([2; 32]),
    };
    let text = token.to_string();
    let (head, tail) = text.split_at(72);
    for saved in [
        format!(" {text}\r\n"),
        format!("# store0\n{head}\r\n  {tail} # unused\n"),
        format!("export CORAVEL_JOIN_TOKEN='{text}'\n"),
    ] {
        assert_eq!(saved.parse::<JoinToken>().unwrap().to_string(), text);
    }
    let error = format!("{text}\n{text}\n").parse::<JoinToken>().err();
    assert!(error.unwrap().contains("got 2"));
    for length in 0..text.len() {
        assert!(text[..length].parse::<JoinToken>().is_err(), "{length}");
    }
}
