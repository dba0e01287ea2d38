//! An in-memory [`Disk`] with seeded crashes and injectable faults, for tests and the simulator.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::disk::{Disk, DiskFile, FileIdentity};

/// An in-memory disk. Clones refer to the same disk.
#[derive(Clone)]
pub struct MemoryDisk(Arc<Mutex<DiskState>>);

/// A copy of a disk's files, as a reader saw them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DiskImage(BTreeMap<String, (FileIdentity, Vec<u8>)>);

type SharedInode = Arc<Mutex<Inode>>;

struct DiskState {
    random: ChaCha8Rng,
    files: BTreeMap<String, SharedInode>,
    durable_files: BTreeMap<String, SharedInode>,
    unsynced_changes: Vec<DirectoryChange>,
    /// Counts restarts. A handle from before a restart is unusable.
    generation: u64,
    operation_count: u64,
    /// The value of `operation_count` from which every operation fails.
    failing_operation: Option<u64>,
    should_fail_next_sync: bool,
    capacity_bytes: Option<u64>,
}

/// An atomic directory operation. A rename has both parts.
struct DirectoryChange {
    removed: Option<String>,
    added: Option<(String, SharedInode)>,
}

struct Inode {
    identity: FileIdentity,
    cached: Vec<u8>,
    durable: Vec<u8>,
    unsynced_writes: Vec<(usize, Vec<u8>)>,
    is_unreadable: bool,
}

struct MemoryFile {
    disk: MemoryDisk,
    inode: SharedInode,
    generation: u64,
}

impl MemoryDisk {
    /// Creates an empty disk. `seed` determines file identities and what each crash loses.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(DiskState {
            random: ChaCha8Rng::seed_from_u64(seed),
            files: BTreeMap::new(),
            durable_files: BTreeMap::new(),
            unsynced_changes: Vec::new(),
            generation: 0,
            operation_count: 0,
            failing_operation: None,
            should_fail_next_sync: false,
            capacity_bytes: None,
        })))
    }

    /// Returns this disk as a trait object.
    pub fn to_shared(&self) -> Arc<dyn Disk> {
        Arc::new(self.clone())
    }

    /// Simulates a power loss: each unsynced write is kept, lost or torn, and each unsynced directory
    /// operation is kept or lost. Then it does what [`MemoryDisk::restart_process`] does.
    pub fn crash(&self) {
        let state = &mut *self.0.lock();
        let keep_probability = [0.0, 0.5, 0.9, 1.0][state.random.random_range(0..4)];
        for change in state.unsynced_changes.drain(..) {
            if state.random.random_bool(keep_probability) {
                change.apply(&mut state.durable_files);
            }
        }
        state.files.clone_from(&state.durable_files);
        for inode in state.files.values() {
            inode.lock().crash(&mut state.random);
        }
        state.restart_process();
    }

    /// Simulates a killed process: open files become unusable and injected failures end. Unsynced data
    /// stays readable, and a later [`MemoryDisk::crash`] can still lose it.
    pub fn restart_process(&self) {
        self.0.lock().restart_process();
    }

    /// Lets `operation_count` more modifying operations succeed, and fails every operation after them
    /// until [`MemoryDisk::crash`] or [`MemoryDisk::restart_process`].
    pub fn fail_after_operations(&self, operation_count: u64) {
        let mut state = self.0.lock();
        state.failing_operation = Some(state.operation_count + operation_count + 1);
    }

    /// Returns whether the point set by [`MemoryDisk::fail_after_operations`] has been reached.
    pub fn has_failed(&self) -> bool {
        self.0.lock().check_running().is_err()
    }

    /// Returns the number of modifying operations so far.
    pub fn get_operation_count(&self) -> u64 {
        self.0.lock().operation_count
    }

    /// Fails the next file sync as Linux does: its data stays readable, but no later sync writes it.
    pub fn fail_next_sync(&self) {
        self.0.lock().should_fail_next_sync = true;
    }

    /// Sets whether reads fail for the existing files whose names start with `prefix`.
    pub fn set_unreadable(&self, prefix: &str, is_unreadable: bool) {
        for (_, inode) in self.0.lock().files.iter().filter(|(name, _)| name.starts_with(prefix)) {
            inode.lock().is_unreadable = is_unreadable;
        }
    }

    /// Limits the total size of the files. A write past the limit is cut short and fails.
    pub fn set_capacity_bytes(&self, capacity_bytes: Option<u64>) {
        self.0.lock().capacity_bytes = capacity_bytes;
    }

    /// Returns the total size of the files.
    pub fn get_used_bytes(&self) -> u64 {
        self.0.lock().get_used_bytes()
    }

    /// Returns the name and size of each file, sorted by name.
    pub fn get_file_sizes(&self) -> Vec<(String, u64)> {
        let state = self.0.lock();
        state.files.iter().map(|(name, inode)| (name.clone(), inode.lock().cached.len() as u64)).collect()
    }

    /// Durably inverts one bit of a file. A missing file or bit is ignored.
    pub fn flip_bit(&self, name: &str, bit_index: u64) {
        self.edit_file(name, |bytes| {
            if let Some(byte) = bytes.get_mut((bit_index / 8) as usize) {
                *byte ^= 1 << (bit_index % 8);
            }
        });
    }

    /// Durably shortens a file. A missing file is ignored.
    pub fn truncate_file(&self, name: &str, size_bytes: u64) {
        self.edit_file(name, |bytes| bytes.truncate(size_bytes as usize));
    }

    /// Durably changes a file's contents and keeps its identity. A missing file is ignored.
    pub fn edit_file(&self, name: &str, edit: impl FnOnce(&mut Vec<u8>)) {
        if let Some(inode) = self.0.lock().files.get(name) {
            let inode = &mut *inode.lock();
            edit(&mut inode.cached);
            inode.durable.clone_from(&inode.cached);
            inode.unsynced_writes.clear();
        }
    }

    /// Durably removes a file. A missing file is ignored.
    pub fn delete_file(&self, name: &str) {
        let mut state = self.0.lock();
        state.files.remove(name);
        state.sync_directory();
    }

    /// Durably removes every file, and restarts the process.
    pub fn wipe(&self) {
        self.restore_image(&DiskImage::default(), false);
    }

    /// Copies every file.
    pub fn capture_image(&self) -> DiskImage {
        let copy_file = |(name, inode): (&String, &SharedInode)| {
            let inode = inode.lock();
            (name.clone(), (inode.identity, inode.cached.clone()))
        };
        DiskImage(self.0.lock().files.iter().map(copy_file).collect())
    }

    /// Durably replaces all files with `image`, and restarts the process. With `keep_identities` it acts
    /// like the rollback of a block device, and without like a restore from a file-level backup.
    pub fn restore_image(&self, image: &DiskImage, keep_identities: bool) {
        let mut state = self.0.lock();
        state.files.clear();
        for (name, (identity, bytes)) in &image.0 {
            let identity = if keep_identities { *identity } else { state.create_identity() };
            state.files.insert(name.clone(), Inode::create(identity, bytes.clone()));
        }
        state.sync_directory();
        state.restart_process();
    }

    fn create_handle(&self, state: &DiskState, inode: SharedInode) -> Box<dyn DiskFile> {
        Box::new(MemoryFile { disk: self.clone(), inode, generation: state.generation })
    }
}

impl DiskState {
    fn restart_process(&mut self) {
        self.generation += 1;
        self.failing_operation = None;
        self.should_fail_next_sync = false;
    }

    fn check_running(&self) -> io::Result<()> {
        if self.failing_operation.is_some_and(|failing| self.operation_count >= failing) {
            return Err(io::Error::other("simulated crash"));
        }
        Ok(())
    }

    fn begin_operation(&mut self) -> io::Result<()> {
        self.operation_count += 1;
        self.check_running()
    }

    fn create_identity(&mut self) -> FileIdentity {
        FileIdentity { inode: self.random.random(), birth_time_ns: self.operation_count }
    }

    fn get_inode(&self, name: &str) -> io::Result<SharedInode> {
        self.files.get(name).cloned().ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn get_used_bytes(&self) -> u64 {
        self.files.values().map(|inode| inode.lock().cached.len() as u64).sum()
    }

    fn change_directory(&mut self, removed: Option<&str>, added: Option<(&str, SharedInode)>) {
        let added = added.map(|(name, inode)| (name.to_owned(), inode));
        let change = DirectoryChange { removed: removed.map(str::to_owned), added };
        change.apply(&mut self.files);
        self.unsynced_changes.push(change);
    }

    fn sync_directory(&mut self) {
        self.durable_files.clone_from(&self.files);
        self.unsynced_changes.clear();
    }
}

impl DirectoryChange {
    fn apply(&self, files: &mut BTreeMap<String, SharedInode>) {
        if let Some(name) = &self.removed {
            files.remove(name);
        }
        files.extend(self.added.clone());
    }
}

impl Inode {
    fn create(identity: FileIdentity, bytes: Vec<u8>) -> SharedInode {
        Arc::new(Mutex::new(Self {
            identity,
            cached: bytes.clone(),
            durable: bytes,
            unsynced_writes: Vec::new(),
            is_unreadable: false,
        }))
    }

    fn crash(&mut self, random: &mut ChaCha8Rng) {
        for (offset, data) in self.unsynced_writes.drain(..) {
            match random.random_range(0..4) {
                0 => {}
                1 => copy_into(&mut self.durable, offset, &data),
                2 => copy_into(&mut self.durable, offset, &data[..random.random_range(0..=data.len())]),
                _ => {
                    // Pages reach the disk in any order. They are small, so that short writes tear too.
                    let page_bytes = random.random_range(1..=data.len().div_ceil(2)).max(data.len() / 64);
                    for (page_index, page) in data.chunks(page_bytes).enumerate() {
                        if random.random_bool(0.7) {
                            copy_into(&mut self.durable, offset + page_index * page_bytes, page);
                        }
                    }
                }
            }
        }
        self.cached.clone_from(&self.durable);
    }
}

fn copy_into(file: &mut Vec<u8>, offset: usize, data: &[u8]) {
    file.resize(file.len().max(offset + data.len()), 0);
    file[offset..][..data.len()].copy_from_slice(data);
}

impl Disk for MemoryDisk {
    fn create_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        let mut state = self.0.lock();
        state.begin_operation()?;
        let inode = Inode::create(state.create_identity(), Vec::new());
        state.change_directory(None, Some((name, Arc::clone(&inode))));
        Ok(self.create_handle(&state, inode))
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        let state = self.0.lock();
        state.check_running()?;
        Ok(self.create_handle(&state, state.get_inode(name)?))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.begin_operation()?;
        let inode = state.get_inode(old_name)?;
        state.change_directory(Some(old_name), Some((new_name, inode)));
        Ok(())
    }

    fn link_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.begin_operation()?;
        let inode = state.get_inode(name)?;
        if state.files.contains_key(new_name) {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        state.change_directory(None, Some((new_name, inode)));
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.begin_operation()?;
        state.get_inode(name)?;
        state.change_directory(Some(name), None);
        Ok(())
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let state = self.0.lock();
        state.check_running()?;
        Ok(state.files.keys().cloned().collect())
    }

    fn sync_directory(&self) -> io::Result<()> {
        let mut state = self.0.lock();
        state.begin_operation()?;
        state.sync_directory();
        Ok(())
    }
}

impl MemoryFile {
    fn lock_disk(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        let state = self.disk.0.lock();
        if state.generation != self.generation {
            return Err(io::Error::other("the file was opened before a simulated restart"));
        }
        state.check_running()?;
        Ok(state)
    }
}

impl DiskFile for MemoryFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let _state = self.lock_disk()?;
        let inode = self.inode.lock();
        if inode.is_unreadable {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let bytes = inode.cached.get(offset as usize..).and_then(|rest| rest.get(..buffer.len()));
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let mut state = self.lock_disk()?;
        state.begin_operation()?;
        let free_bytes =
            state.capacity_bytes.map_or(u64::MAX, |limit| limit.saturating_sub(state.get_used_bytes()));
        let mut inode = self.inode.lock();
        let writable_bytes = free_bytes.saturating_add(inode.cached.len() as u64).saturating_sub(offset);
        let written = &data[..writable_bytes.min(data.len() as u64) as usize];
        if !written.is_empty() {
            copy_into(&mut inode.cached, offset as usize, written);
            inode.unsynced_writes.push((offset as usize, written.to_vec()));
        }
        if written.len() < data.len() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.lock_disk()?;
        state.begin_operation()?;
        let inode = &mut *self.inode.lock();
        let writes = inode.unsynced_writes.drain(..);
        if std::mem::take(&mut state.should_fail_next_sync) {
            return Err(io::Error::other("simulated sync failure"));
        }
        writes.for_each(|(offset, data)| copy_into(&mut inode.durable, offset, &data));
        Ok(())
    }

    fn get_size_bytes(&self) -> io::Result<u64> {
        let _state = self.lock_disk()?;
        Ok(self.inode.lock().cached.len() as u64)
    }

    fn get_identity(&self) -> io::Result<FileIdentity> {
        let _state = self.lock_disk()?;
        Ok(self.inode.lock().identity)
    }
}
