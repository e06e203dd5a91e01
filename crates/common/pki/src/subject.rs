//! Certificate subjects, and which subject may certify which.

use crate::PkiError;
use coravel_types::{CatalogHostId, GatewayId, HospitalId, Identity, NodeId, OperatorId};
use std::{fmt, str::FromStr};

/// What a certificate certifies. The text form, such as `node 3.17`, is its common name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Subject {
    Root,
    Operator(OperatorId),
    Hospital(HospitalId),
    Leaf(Identity),
}

impl Subject {
    /// Returns the only subject that may certify this one.
    pub fn get_issuer(self) -> Self {
        match self {
            Self::Leaf(Identity::Node(node)) => Self::Operator(node.operator),
            Self::Leaf(Identity::Gateway(gateway)) => Self::Hospital(gateway.hospital),
            Self::Leaf(Identity::Admin | Identity::Catalog(_))
            | Self::Operator(_)
            | Self::Hospital(_)
            | Self::Root => Self::Root,
        }
    }

    /// Returns the node or gateway that this authority certifies under `index`.
    pub fn get_process(self, index: u32) -> Option<Identity> {
        match self {
            Self::Operator(operator) => Some(Identity::Node(NodeId { operator, index })),
            Self::Hospital(hospital) => Some(Identity::Gateway(GatewayId { hospital, index })),
            Self::Root | Self::Leaf(_) => None,
        }
    }

    /// Returns the number of a node or gateway within its issuer.
    pub fn get_index(self) -> Option<u32> {
        match self {
            Self::Leaf(Identity::Node(node)) => Some(node.index),
            Self::Leaf(Identity::Gateway(gateway)) => Some(gateway.index),
            _ => None,
        }
    }

    pub(crate) fn check_issuer(self, issuer: Self) -> Result<(), PkiError> {
        if self == Self::Root || self.get_issuer() != issuer {
            let subject = self;
            return Err(PkiError::WrongIssuer { issuer, subject });
        }
        Ok(())
    }

    pub(crate) fn to_identity(self) -> Result<Identity, PkiError> {
        match self {
            Self::Leaf(identity) => Ok(identity),
            _ => Err(PkiError::new_wrong_subject(
                "an admin, catalog, gateway or node",
                self,
            )),
        }
    }

    pub(crate) fn is_node(self) -> bool {
        matches!(self, Self::Leaf(Identity::Node(_)))
    }

    fn parse_words(words: &[&str]) -> Option<Self> {
        Some(match *words {
            ["root"] => Self::Root,
            ["admin"] => Identity::Admin.into(),
            ["operator", id] => Self::Operator(OperatorId(id.parse().ok()?)),
            ["hospital", id] => Self::Hospital(HospitalId(id.parse().ok()?)),
            ["catalog", id] => Identity::Catalog(CatalogHostId(id.parse().ok()?)).into(),
            ["node", operator, index] => Self::Leaf(Identity::Node(NodeId {
                operator: OperatorId(operator.parse().ok()?),
                index: index.parse().ok()?,
            })),
            ["gateway", hospital, index] => Self::Leaf(Identity::Gateway(GatewayId {
                hospital: HospitalId(hospital.parse().ok()?),
                index: index.parse().ok()?,
            })),
            _ => return None,
        })
    }
}

impl From<Identity> for Subject {
    fn from(identity: Identity) -> Self {
        Self::Leaf(identity)
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Root => formatter.write_str("root"),
            Self::Operator(operator) => write!(formatter, "operator {operator}"),
            Self::Hospital(hospital) => write!(formatter, "hospital {hospital}"),
            Self::Leaf(identity) => identity.fmt(formatter),
        }
    }
}

impl FromStr for Subject {
    type Err = PkiError;

    /// Accepts only the canonical form that `Display` writes.
    fn from_str(text: &str) -> Result<Self, PkiError> {
        Self::parse_words(&text.split([' ', '.']).collect::<Vec<_>>())
            .filter(|subject| subject.to_string() == text)
            .ok_or_else(|| {
                let forms = "admin, catalog N, operator N, hospital N, node N.N or gateway N.N";
                PkiError::new_malformed("subject", format!("expected {forms}, got {text:?}"))
            })
    }
}
