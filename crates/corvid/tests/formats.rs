use corvid::{
    B256, Block, BlockError, Chain, Checkpoint, Header, Span,
    body::{self, Event},
    fingerprint,
    wire::{self, Compression, Decoder, Frame, Request, Tip, WireError},
    word,
};
use ed25519_dalek::SigningKey;
use fearless_simd::{Level, dispatch};
use proptest::{collection::vec, prelude::*};

const EVENT: Event =
    Event { tx_index: 1, event_index: 0, tx_hash: &[1; 32], contract: &[2; 20], topics: &[[3; 32]], data: b"data" };

fn block() -> Block {
    let (counts, body) = (vec![0, 2], body::encode(&[EVENT, Event { event_index: 1, data: b"", ..EVENT }]));
    let header = Header {
        tx_count: 2,
        event_count: 2,
        counts_hash: Header::hash_counts(&counts),
        content_hash: Header::hash_content(&body),
        ..Header::default()
    };
    Block { header, counts, body: body.into() }
}

fn frames() -> Vec<Frame> {
    let checkpoint = Checkpoint::sign(&SigningKey::from_bytes(&[7; 32]), 1, 63, B256::ZERO);
    vec![
        Frame::ChainId(5),
        Frame::Block(block()),
        Frame::Header(block().header),
        Frame::Checkpoint(checkpoint),
        Frame::Fingerprints(vec![1, u64::MAX]),
        Frame::Density(Vec::new()),
        Frame::Tip(Tip { head: block().header, checkpoint }),
    ]
}

#[test]
fn a_reply_decodes_however_the_network_cuts_it() {
    let sent = frames();
    let reply = Compression::ALL.map(|codec| wire::encode(&sent, codec)).concat();
    for piece in [1, 2, 9, 100, reply.len()] {
        let (mut decoder, mut decoded) = (Decoder::default(), Vec::new());
        for mut bytes in reply.chunks(piece) {
            decoded.extend(std::iter::from_fn(|| decoder.read(&mut bytes).unwrap()));
        }
        assert!(decoded == Compression::ALL.map(|_| sent.clone()).concat(), "in pieces of {piece}");
        assert_eq!(decoder.finish(), Ok(()));
    }
}

#[test]
fn a_damaged_reply_is_never_taken_for_the_original() {
    for codec in Compression::ALL {
        let reply = wire::encode(&frames(), codec);
        for index in 1..reply.len() {
            assert_eq!(wire::decode(&reply[..index]), Err(WireError::CutShort));
            let mut damaged = reply.to_vec();
            damaged[index] ^= 0x81;
            // A compressed stream has spare bits, so there the test is only that nothing panics.
            assert!(wire::decode(&damaged) != Ok(frames()) || codec != Compression::None);
        }
    }
    assert_eq!(wire::decode(&[0, 1, 0, 0, 0, 255, 255, 255, 255]), Err(WireError::TooLarge(u32::MAX as usize)));
}

#[test]
fn a_chunk_cannot_open_to_more_than_it_declares() {
    for codec in Compression::ALL {
        let mut reply = wire::encode(&[Frame::Density(vec![0; 100_000])], codec).to_vec();
        reply[5..9].copy_from_slice(&13u32.to_le_bytes());
        assert_eq!(wire::decode(&reply), Err(WireError::Chunk));
    }
}

#[test]
fn a_packed_block_is_laid_out_as_documented() {
    let number = |value: u16| B256::left_padding_from(&value.to_be_bytes()).0;
    let first = Event { topics: &[[3; 32], number(0x0102)], data: &[0xff; 32], ..EVENT };
    let second = Event { event_index: 1, topics: &[[3; 32], number(7)], data: &number(0x0102), ..EVENT };
    let block = Block { body: body::encode(&[first, second]).into(), ..block() };
    let plain_len = wire::encode(&[Frame::Block(block.clone())], Compression::None).len() - 9;
    let start = [&[2][..], &block.header.to_bytes(), &[2, 0, 2], &[1; 32]].concat();
    let first = [&[128 + 5, 2, 32, 32][..], &[3; 32], &[20], &[2; 20], &[2, 2, 1], &[33]].concat();
    let second = [5, 96, 1, 1, 7, 96, 2];
    let reply = chunk(Compression::Packed, &[&start[..], &first, &second].concat(), plain_len);
    assert_eq!(wire::decode(&reply), Ok(vec![Frame::Block(block)]));
}

#[test]
fn words_repeat_in_a_packed_block_at_any_distance() {
    let word = |nth: u32| Header::hash_content(&nth.to_le_bytes()).0;
    let packed_len = |distance: u32| {
        let data: Vec<_> = (0..4 * distance).flat_map(|nth| word(nth % distance)).collect();
        let body = body::encode(&[Event { data: &data, ..EVENT }]).into();
        let frames = vec![Frame::Block(Block { counts: vec![0, 1], body, ..block() })];
        let reply = wire::encode(&frames, Compression::Packed);
        assert!(reply[0] == Compression::Packed as u8 && wire::decode(&reply) == Ok(frames), "at {distance}");
        reply.len() as f64 / data.len() as f64
    };
    assert!(packed_len(500) < 0.4);
    assert!((8188..8196).chain([20_000]).map(packed_len).all(|share| share < 1.04));
}

#[test]
fn a_chunk_is_not_opened_before_its_frames_are_wanted() {
    let one = wire::encode(&[Frame::Density(vec![0; 100_000])], Compression::Packed);
    let mut reply = &one.repeat(3)[..];
    assert!(Decoder::default().read(&mut reply).unwrap().is_some());
    assert_eq!(reply.len(), 2 * one.len());
}

#[test]
fn a_false_event_count_reserves_no_memory() {
    let block = Block { header: Header { event_count: u32::MAX, ..block().header }, ..block() };
    let frames = [Frame::Block(block), Frame::Density(vec![0; 100_000])];
    let Frame::Block(block) = wire::decode(&wire::encode(&frames, Compression::Packed)).unwrap().remove(0) else {
        panic!()
    };
    assert!(block.body.try_into_mut().unwrap().capacity() < 1000);
}

/// A well-formed chunk head, so that `stored` reaches the decompressor and the frame parser.
fn chunk(codec: Compression, stored: &[u8], plain_len: usize) -> Vec<u8> {
    [&[codec as u8][..], &(stored.len() as u32).to_le_bytes(), &(plain_len as u32).to_le_bytes(), stored].concat()
}

/// Bytes that are mostly small, and so often pass for counts and lengths.
fn noise() -> impl Strategy<Value = Vec<u8>> {
    vec(prop_oneof![6 => Just(0), 1 => 1..4u8, 1 => any::<u8>()], 0..400)
}

/// Words with padding of either kind and any length, and with zeros inside.
fn any_word() -> impl Strategy<Value = [u8; 32]> {
    let zeros = prop_oneof![Just(0), any::<u32>()];
    (any::<[u8; 32]>(), prop_oneof![Just(0), Just(0xff)], 0..=32usize, zeros).prop_map(
        |(word, fill, padding, zeros)| {
            std::array::from_fn(|at| if at < padding { fill } else { word[at] * u8::from(zeros >> at & 1 == 0) })
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn a_random_frame_is_refused_or_encodes_back(kind in 0..9u8, payload in noise()) {
        let frame = [&[kind][..], &(payload.len() as u32).to_le_bytes(), &payload].concat();
        let reply = chunk(Compression::None, &frame, frame.len());
        match wire::decode(&reply) {
            Ok(frames) => prop_assert_eq!(wire::encode(&frames, Compression::None), reply),
            Err(error) => prop_assert_eq!(error, WireError::Frame),
        }
    }

    #[test]
    fn random_compressed_bytes_open_to_their_declared_size_or_not_at_all(stored in noise(), plain_len in 0..2000usize) {
        for codec in Compression::ALL {
            match wire::decode(&chunk(codec, &stored, plain_len)) {
                Ok(frames) => prop_assert_eq!(wire::encode(&frames, Compression::None).len(), 9 + plain_len),
                Err(error) => prop_assert!(matches!(error, WireError::Chunk | WireError::Frame)),
            }
        }
    }

    #[test]
    fn messages_hashed_abreast_have_their_own_hashes(
        lens in prop::collection::vec(prop_oneof![0..130usize, (0..40usize, 0..3usize).prop_map(|(a, b)| 1024 * a + 1023 + b), 0..70_000usize], 0..24),
        piece in 1..5000usize,
    ) {
        let bytes: Vec<u8> = (0..70_100u32).map(|nth| (nth.wrapping_mul(0x9e37_79b9) >> 24) as u8).collect();
        let messages: Vec<_> = lens.iter().enumerate().map(|(nth, &len)| &bytes[nth..][..len]).collect();
        let mut hashes = corvid::Hashes::default();
        for some in messages.chunks(20) {
            for message in some {
                message.chunks(piece).for_each(|piece| hashes.update(piece));
                hashes.end();
            }
            let counts: Vec<u32> = (0..piece as u32 % 300).collect();
            hashes.add_counts(&counts);
            let alone = some.iter().map(|message| Header::hash_content(message)).chain([Header::hash_counts(&counts)]);
            prop_assert_eq!(hashes.take(), alone.collect::<Vec<_>>());
        }
    }

    #[test]
    fn a_word_is_restored_from_its_own_bytes_alone(word in any_word(), after in any::<u8>()) {
        let mut window = [0; 32];
        let (form, len) = dispatch!(Level::new(), simd => word::trim(simd, &word, &mut window));
        prop_assert_eq!(word::length(form), len);
        let bytes = &window[..len];
        for level in corvid::testing::simd_levels() {
            let mut other = [0; 32];
            prop_assert_eq!(dispatch!(level, simd => word::trim(simd, &word, &mut other)), (form, len));
            prop_assert_eq!(&other[..len], bytes);
        }
        let padding = |byte| word.iter().take_while(|&&it| it == byte).count();
        let dense = &word[if padding(0xff) >= 2 { padding(0xff) } else { padding(0) }..];
        let map = (0..32).map(|at| u32::from(word[at] != 0) << at).sum::<u32>().to_le_bytes();
        let sparse = Vec::from_iter(map.into_iter().chain(word.into_iter().filter(|&it| it != 0)));
        let is_sparse = dense.len() > 20 && sparse.len() < dense.len();
        prop_assert_eq!(bytes, if is_sparse { sparse } else { dense.iter().rev().copied().collect() });
        let bits = corvid::U256::from_be_bytes(word).bit_len();
        prop_assert!(word::can_hold_name(form) || !(97..=160).contains(&bits));
        prop_assert_eq!(word::restore(form, bytes), word);
        prop_assert_eq!(word::restore(form, &[bytes, &[after; 32]].concat()), word);
    }

    #[test]
    fn any_events_are_packed_and_come_back(words in vec(any_word(), 1..40), shapes in vec((0..5usize, 0..40usize, 0..200usize), 0..20)) {
        let words = words.repeat(50);
        let event = |(event_index, &(topics, first, len)): (u32, &(usize, usize, usize))| {
            let (contract, data) = (words[len % 50].last_chunk().unwrap(), &words[first..].as_flattened()[..len]);
            Event { event_index, contract, topics: &words[first..first + topics], data, ..EVENT }
        };
        let body = body::encode(&(0..).zip(&shapes).map(event).collect::<Vec<_>>()).into();
        let frames = vec![Frame::Block(Block { counts: vec![0, shapes.len() as u32, 0], body, ..block() }); 2];
        let reply = wire::encode(&frames, Compression::Packed);
        prop_assert_eq!(reply[0], Compression::Packed as u8);
        prop_assert_eq!(wire::decode(&reply), Ok(frames));
    }

    #[test]
    fn a_false_block_crosses_the_packed_codec_as_it_is(edits in vec(any::<(prop::sample::Index, u8)>(), 0..3), counts in vec(0..3u32, 0..4)) {
        let mut body = block().body.to_vec();
        for (at, byte) in edits {
            *at.get_mut(&mut body) = byte % 4;
        }
        let frames = vec![Frame::Block(Block { counts, body: body.into(), ..block() })];
        prop_assert_eq!(wire::decode(&wire::encode(&frames, Compression::Packed)), Ok(frames));
    }

    #[test]
    fn random_packed_events_never_open_to_more_than_is_declared(count in 1..4u8, events in vec(any::<u8>(), 0..300), plain_len in 200..600usize) {
        let stored = [&[2][..], &[0; Header::BYTES], &[1, count], &[0; 32], &events].concat();
        match wire::decode(&chunk(Compression::Packed, &stored, plain_len)) {
            Ok(frames) => prop_assert_eq!(wire::encode(&frames, Compression::None).len(), 9 + plain_len),
            Err(error) => prop_assert!(matches!(error, WireError::Chunk | WireError::Frame)),
        }
    }

    #[test]
    fn a_changed_body_ends_at_its_first_error_or_encodes_back(edits in vec(any::<(prop::sample::Index, u8)>(), 1..4)) {
        let mut body = block().body.to_vec();
        for (at, byte) in edits {
            *at.get_mut(&mut body) = byte;
        }
        match body::events(&body).collect::<Result<Vec<_>, _>>() {
            Ok(events) => prop_assert_eq!(&body::encode(&events), &body),
            Err(_) => prop_assert!(body::events(&body).last().unwrap().is_err()),
        }
    }
}

#[test]
fn paths_parse_back() {
    let span = Span::new(3, u64::MAX);
    for request in [
        Request::ChainId,
        Request::Blocks { span, compression: Compression::None },
        Request::Blocks { span, compression: Compression::Packed },
        Request::Headers { span },
        Request::Fingerprints { block: 9 },
        Request::Density { span, samples: 4 },
        Request::Checkpoints { span },
        Request::Tip { seen: None },
        Request::Tip { seen: Some(8) },
    ] {
        assert_eq!(Request::parse(&request.path()), Some(request));
    }
    for path in ["/v1/density/0/9/0", "/v1/blocks/0/9/gzip", "/v1/headers/-1/9", "/v2/chain"] {
        assert_eq!(Request::parse(path), None);
    }
}

#[test]
fn a_fingerprint_covers_every_part_of_an_event() {
    for other in [
        Event { tx_index: 2, ..EVENT },
        Event { event_index: 1, ..EVENT },
        Event { tx_hash: &[9; 32], ..EVENT },
        Event { contract: &[9; 20], ..EVENT },
        Event { topics: &[], ..EVENT },
        Event { data: b"date", ..EVENT },
    ] {
        assert_ne!(fingerprint::of(&other), fingerprint::of(&EVENT));
    }
}

#[test]
fn a_repeat_in_place_of_a_dropped_event_fails_the_content_hash() {
    assert!(block().verify().is_ok());
    let repeated = Block { body: body::encode(&[EVENT, EVENT]).into(), ..block() };
    assert_eq!(repeated.verify().unwrap_err().0, BlockError::Content);
    assert_eq!(Block { counts: vec![1, 1], ..block() }.verify().unwrap_err().0, BlockError::Counts);
}

#[test]
fn a_checkpoint_binds_chain_height_and_hash() {
    let key = SigningKey::from_bytes(&[7; 32]);
    let chain = Chain { id: 1, key: key.verifying_key().to_bytes().into() };
    let checkpoint = Checkpoint::sign(&key, 1, 63, B256::ZERO);
    assert!(checkpoint.is_signed_by(&chain));
    assert!(!checkpoint.is_signed_by(&Chain { id: 2, ..chain }));
    assert!(!Checkpoint { height: 127, ..checkpoint }.is_signed_by(&chain));
    assert!(!Checkpoint { hash: B256::repeat_byte(1), ..checkpoint }.is_signed_by(&chain));
    assert!(!Checkpoint::sign(&key, 1, 64, B256::ZERO).is_signed_by(&chain));
}
