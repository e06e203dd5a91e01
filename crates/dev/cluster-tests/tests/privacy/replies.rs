//! The replies of `docs/reference/protocol.md` to a repair request, parsed independently of the
//! chain crate.

use coravel_protocol::node::{BatchNotice, NodeFailure};
use coravel_types::tagged::decode_value;
use coravel_types::{BatchItem, Slot};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reply {
    First,
    Data,
    /// The empty message before a notice.
    Marker,
    Notice,
}

#[derive(Default)]
pub struct ReplyParser(Option<Reply>);

impl ReplyParser {
    pub fn classify_message(&mut self, message: &[u8]) -> Reply {
        *self.0.insert(match self.0 {
            None => Reply::First,
            Some(Reply::Marker) => Reply::Notice,
            _ if message.is_empty() => Reply::Marker,
            _ => Reply::Data,
        })
    }
}

#[derive(Clone, Default)]
pub struct ItemOutput {
    /// Short if the item failed or the stream ended.
    pub blocks: Vec<u8>,
    pub failure: Option<NodeFailure>,
}

pub fn split_replies(
    items: &[BatchItem],
    target_slot: Slot,
    messages: &[Vec<u8>],
) -> Vec<ItemOutput> {
    let mut outputs = vec![ItemOutput::default(); items.len()];
    let (mut parser, mut index) = (ReplyParser::default(), 0);
    for message in messages {
        match parser.classify_message(message) {
            Reply::Data => {
                let mut data = &message[..];
                while !data.is_empty() {
                    let (item, blocks) = (&items[index], &mut outputs[index].blocks);
                    let size = item
                        .segment
                        .geometry
                        .get_range_size(target_slot, item.get_stripes());
                    let part;
                    (part, data) = data.split_at(data.len().min(size - blocks.len()));
                    blocks.extend(part);
                    index += usize::from(blocks.len() == size);
                }
            }
            Reply::Notice => {
                if let BatchNotice::ItemFailed(failure) = decode_value(message).expect("a notice") {
                    outputs[index].failure = Some(failure);
                    index += 1;
                }
            }
            Reply::First | Reply::Marker => {}
        }
    }
    outputs
}
