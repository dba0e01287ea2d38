//! One oracle for each decoder: a check that must hold for any bytes, and valid inputs to mutate.
//!
//! `tests/mutations.rs` runs each oracle on seeded mutations, and `fuzz/` runs it under libFuzzer.
//! `journal/fuzzing.md` lists what each one compares.

mod archive;
mod client_core;
mod client_input;
mod messages;
mod patches;
mod replication;
mod schemas;
mod script;
mod storage;
mod tabular;
mod values;

/// The check of one decoder.
pub struct Oracle {
    /// The name of its fuzz target.
    pub name: &'static str,
    /// Panics if the decoder mishandles the input, and returns whether the decoder accepted it.
    pub check: fn(&[u8]) -> bool,
    /// Returns inputs that the decoder accepts.
    pub create_seeds: fn() -> Vec<Vec<u8>>,
}

/// Calls `$callback!` with each oracle's `name: check, create_seeds;`.
#[macro_export]
macro_rules! list_oracles {
    ($callback:ident) => {
        $callback! {
            msgpack: values::check_msgpack, values::create_msgpack_seeds;
            json: values::check_json, values::create_json_seeds;
            identifier: values::check_identifier, values::create_identifier_seeds;
            typed_value: schemas::check_typed_value, schemas::create_object_seeds;
            packed_value: schemas::check_packed_value, schemas::create_packed_seeds;
            row: schemas::check_rows, schemas::create_row_seeds;
            deploy: schemas::check_deploys, schemas::create_deploy_seeds;
            catalog: schemas::check_catalog, schemas::create_catalog_seeds;
            dotenv: schemas::check_dotenv, schemas::create_dotenv_seeds;
            client_frame: messages::check_client_frame, messages::create_client_frame_seeds;
            server_frame: messages::check_server_frame, messages::create_server_frame_seeds;
            patch: patches::check_patch, patches::create_patch_seeds;
            link_message: messages::check_link_message, messages::create_link_message_seeds;
            peer_message: messages::check_peer_message, messages::create_peer_message_seeds;
            transport_record: curlew_node::transport::oracles::check_records, messages::create_record_seeds;
            handshake: curlew_node::transport::oracles::check_handshake, messages::create_hello_seeds;
            websocket: curlew_gateway::oracles::check_websocket, client_input::create_websocket_seeds;
            client_socket: client_core::check_socket, client_core::create_socket_seeds;
            client_log: client_core::check_log, client_core::create_log_seeds;
            query_string: client_input::check_query_string, client_input::create_query_string_seeds;
            token: client_input::check_token, client_input::create_claims_seeds;
            key_set: client_input::check_key_set, client_input::create_key_set_seeds;
            consensus_log: replication::check_consensus_log, replication::create_consensus_log_seeds;
            batch: replication::check_batch, replication::create_batch_seeds;
            state: replication::check_state, replication::create_state_seeds;
            btree: curlew_btree::oracles::check_operations, replication::create_btree_seeds;
            wal: storage::check_wal, storage::create_wal_seeds;
            checkpoint: storage::check_checkpoint, storage::create_checkpoint_seeds;
            archive_file: archive::check_file, archive::create_file_seeds;
            javascript_value: script::check_value_conversion, values::create_msgpack_seeds;
            tabular: tabular::check_file, tabular::create_file_seeds;
            source_map: script::check_source_map, script::create_source_map_seeds;
        }
    };
}

macro_rules! define_oracles {
    ($($name:ident: $check:path, $create_seeds:path;)*) => {
        /// Every oracle.
        pub const ORACLES: &[Oracle] =
            &[$(Oracle { name: stringify!($name), check: $check, create_seeds: $create_seeds }),*];
    };
}

list_oracles!(define_oracles);

/// Returns the oracle called `name`.
pub fn get_oracle(name: &str) -> &'static Oracle {
    ORACLES.iter().find(|oracle| oracle.name == name).unwrap_or_else(|| panic!("no oracle is called {name}"))
}

/// What any decoder may allocate, whatever the size of its input.
const BASE_ALLOCATION_BYTES: usize = 16 << 10;

/// Runs `decode`, and checks that its peak allocation is at most `max_ratio` times `input`.
fn bound_allocation<T>(input: &[u8], max_ratio: usize, decode: impl FnOnce() -> T) -> T {
    let mut output = None;
    let peak_bytes = allocation_counter::measure(|| output = Some(decode())).bytes_max as usize;
    let max_bytes = BASE_ALLOCATION_BYTES + max_ratio * input.len();
    assert!(peak_bytes <= max_bytes, "decoding {} bytes allocated {peak_bytes} bytes", input.len());
    output.expect("the closure has run")
}

fn convert_texts(texts: &[&str]) -> Vec<Vec<u8>> {
    texts.iter().map(|text| text.as_bytes().to_vec()).collect()
}

/// Returns the MessagePack encoding of the JSON `text`.
fn transcode_json(text: &str) -> Vec<u8> {
    curlew_types::Payload::from_json(text).unwrap().0.to_vec()
}
