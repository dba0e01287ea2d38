//! One module for each command. `node` and `gateway` are in `curlew-node`.

pub mod backup;
pub mod call;
pub mod codegen;
pub mod demo;
pub mod deploy;
pub mod dev;
mod explain;
pub mod export;
pub mod import;
pub mod init;
pub mod leader;
pub mod listen;
pub mod log;
pub mod member;
pub mod new;
pub mod pause;
pub mod recover;
pub mod restore;
pub mod secret;
pub mod status;
pub mod task;
pub mod test;
pub mod token;
pub mod upgrade;
pub mod vendor;
pub mod verify;
