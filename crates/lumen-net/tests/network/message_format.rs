//! The message format against Postbag, in which earlier releases have stored and signed peer records.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use bytes::Bytes;
use lumen_net::{decode_message, encode_message};
use postbag::cfg::Slim;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde::{Deserialize, Serialize};

const FORMAT: Slim = Slim::new().with_header(false);

type Integers = (u8, u16, u32, u64, u128, i8, i16, i32, i64, i128);
type OtherValues = (bool, char, String, Option<[u8; 32]>, BTreeMap<u8, i64>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Leaf {
    integers: Integers,
    others: OtherValues,
    reals: (f32, f64),
    address: SocketAddr,
    bytes: Bytes,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Node {
    Unit,
    Leaf(Box<Leaf>),
    Tuple(u64, Vec<u8>),
    Struct { children: Vec<Node>, last: u8 },
}

fn generate_node() -> impl Strategy<Value = Node> {
    let leaf = any::<(Integers, OtherValues, (i16, i32), ([u8; 4], u16), Vec<u8>)>().prop_map(
        |(integers, others, (single, double), address, bytes)| {
            let (reals, address, bytes) =
                ((single.into(), double.into()), address.into(), bytes.into());
            Node::Leaf(Box::new(Leaf {
                integers,
                others,
                reals,
                address,
                bytes,
            }))
        },
    );
    let length = prop_oneof![120..130_usize, 16_370..16_390_usize];
    let tuple =
        (any::<u64>(), length).prop_map(|(number, length)| Node::Tuple(number, vec![7; length]));
    let node = prop_oneof![Just(Node::Unit), leaf, tuple];
    node.prop_recursive(3, 8, 2, |child| {
        (prop::collection::vec(child, 0..3), any::<u8>())
            .prop_map(|(children, last)| Node::Struct { children, last })
    })
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 1000, ..Default::default() })]

    #[test]
    fn messages_under_64_kb_match_postbag(node in generate_node(), index: usize, byte: u8) {
        let mut bytes = encode_message(&node).unwrap();
        prop_assert_eq!(&decode_message::<Node>(&bytes).unwrap(), &node);
        prop_assume!(bytes.len() < usize::from(u16::MAX));
        let mut expected = Vec::new();
        postbag::serialize(FORMAT, &mut expected, &node).unwrap();
        prop_assert_eq!(&bytes, &expected);
        let index = index % bytes.len();
        prop_assert!(decode_message::<Node>(&bytes[..index]).is_err());
        bytes[index] = byte;
        if let (Ok(actual), Ok(expected)) = (decode_message::<Node>(&bytes), postbag::from_slice::<Node, _>(FORMAT, &bytes)) {
            prop_assert_eq!(format!("{actual:?}"), format!("{expected:?}"));
        }
    }
}

#[test]
fn large_struct_is_decoded_and_deep_nesting_is_refused() {
    let wrap_node = |child, _| Node::Struct {
        children: vec![child],
        last: 1,
    };
    for (depth, is_valid) in [(2, true), (50, false)] {
        let node = (0..depth).fold(Node::Tuple(0, vec![9; 3 << 20]), wrap_node);
        let decoded = decode_message::<Node>(&encode_message(&node).unwrap());
        assert!(decoded.ok() == is_valid.then_some(node));
    }
}
