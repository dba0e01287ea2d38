//! Counts the faults that were injected and the recovery paths that were reached.

use std::fmt;

macro_rules! define_kinds {
    ($(#[$doc:meta])* $name:ident { $($variant:ident,)* }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub(crate) enum $name { $($variant,)* }

        impl $name {
            pub const ALL: &[Self] = &[$(Self::$variant),*];
        }
    };
}

define_kinds! {
    /// A kind of fault, or of an operator's action. `docs/internals/simulator.md` describes each.
    Fault {
        Kill,
        PowerLoss,
        ClusterPowerLoss,
        CrashInDiskOperation,
        CrashInCheckpoint,
        CrashInInstall,
        CrashInBoot,
        CrashInProcedure,
        GracefulShutdown,
        Pause,
        StalledThread,
        SlowThread,
        StalledDisk,
        FullDisk,
        FailedSync,
        CorruptedFile,
        CorruptedLiveCheckpoint,
        TruncatedFile,
        DeletedFile,
        Wipe,
        RollbackToCopy,
        RollbackWithIdentity,
        MovedDirectories,
        ForcedRecovery,
        Partition,
        OneWayPartition,
        Isolation,
        MessageLoss,
        MessageDelay,
        MessageDuplication,
        SlowLink,
        WrongClock,
        Deploy,
        MembershipChange,
        LeaderTransfer,
        Inspection,
        ClientDisconnect,
        ClientPartition,
        SlowListener,
        StaleToken,
        Overload,
    }
}

define_kinds! {
    /// A situation or a recovery path, as seen in outputs and statuses.
    Path {
        CommittedRecord,
        LeaderElected,
        PermitRenewedInTerm,
        HandoverAtShutdown,
        HandoverFromBadDisk,
        DiskFullReported,
        CheckpointWritten,
        LogCompacted,
        BootFromCheckpoint,
        CheckpointInstalled,
        DamagedCheckpointRewritten,
        EvictedEntriesRead,
        StateDiscarded,
        Quarantine,
        DamageDetected,
        OldDiskDetected,
        CopiedFilesDetected,
        RejoinUnderNewId,
        EpochChanged,
        RecordsLostInRecovery,
        BackupRestored,
        MemberAdded,
        MemberRemoved,
        DamageInMemberChange,
        FaultInRecovery,
        MembersLeftOut,
        CommitBesideNewEpoch,
        ReturnDuringRecovery,
        RivalEpochsServed,
        SecondRecovery,
        DivergedEpochAbandoned,
        MemberChangedInSplit,
        SealedByCommand,
        SealedBesideNewEpoch,
        SealDelayed,
        SealedNodeWiped,
        SilentMemberRefused,
        AnsweringMemberRefused,
        IntactMajorityRefused,
        DivergedEpochsRefused,
        SecondCommandRefused,
        UnknownEpochRefused,
        NodeReadmitted,
        ReadmitOnFullDisk,
        MissingRecordsReported,
        KeptFilesChecked,
        CrashAtSealRequest,
        CrashAtSeal,
        CrashAtStartRequest,
        CrashAtEpochStart,
        CrashAtJoin,
        CrashAtPromotion,
        CrashAtReadmitRequest,
        CrashAtKeepingFiles,
        CrashAtReplacement,
        IsolationChecked,
        QueryProbeAnswered,
        LatenessCheckedUnderLoad,
        MajorityServedAlone,
        GatewaySwitch,
        NodesProbed,
        QueryHedged,
        LinkRelayed,
        CallRedirected,
        QueueDelayReported,
        ExcessCallRefused,
        HistoryRead,
        OverflowWrite,
        HotRoomWrite,
        NetworkProbed,
        Resume,
        MoveAdvised,
        ClientMoved,
        AccessWithdrawn,
        HistoryGap,
        EpochGap,
        LiveListChanged,
        WatchChanged,
        WatchPatched,
        WatchThrew,
        WatchReadCallerLater,
        WatchCrossedDeploy,
        WatchCrossedEpoch,
        WatchBehind,
        WatchLateResult,
        WatchHeartbeat,
        WatchRefused,
        WatchAccessWithdrawn,
        WatchedQueryRemoved,
        StoredOutcomeRetry,
        UnknownOutcome,
        RefusedCall,
        InvalidCallRefused,
        ExpiredCall,
        OutcomeTableFull,
        TokenExpired,
        RejectedCall,
        ActionsChecked,
        ReplicaAdded,
        ReplicaDamaged,
        BlamedWorkFailed,
        BlamedWatchFailed,
        SpeculationCommitted,
        SpeculationRepeated,
        UniqueIndexViolation,
        DeployRefused,
        BackfillFinished,
        BackfillFailed,
        LeaderChangeInBackfill,
        BrokenReference,
        CronTaskRun,
        TaskRun,
        TaskRetried,
        IntervalsCoalesced,
        StateVerified,
    }
}

/// How often each fault and each recovery path occurred, in one run or in many.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Coverage {
    faults: [u64; Fault::ALL.len()],
    paths: [u64; Path::ALL.len()],
}

impl Default for Coverage {
    fn default() -> Self {
        Self { faults: [0; Fault::ALL.len()], paths: [0; Path::ALL.len()] }
    }
}

impl Coverage {
    pub(crate) fn record_fault(&mut self, fault: Fault) {
        self.faults[fault as usize] += 1;
    }

    pub(crate) fn record(&mut self, path: Path) {
        self.paths[path as usize] += 1;
    }

    pub(crate) fn record_if(&mut self, is_reached: bool, path: Path) {
        self.paths[path as usize] += u64::from(is_reached);
    }

    #[cfg(test)]
    pub(crate) fn get_count(&self, path: Path) -> u64 {
        self.paths[path as usize]
    }

    /// Adds the counts of `other`.
    pub fn merge(&mut self, other: &Self) {
        let totals = self.faults.iter_mut().chain(&mut self.paths);
        totals.zip(other.faults.iter().chain(&other.paths)).for_each(|(total, count)| *total += count);
    }

    /// Returns the name and the count of each fault, and then of each path.
    pub fn list_counts(&self) -> impl Iterator<Item = (String, u64)> {
        let faults = Fault::ALL.iter().map(|fault| format!("fault {fault:?}")).zip(self.faults);
        faults.chain(Path::ALL.iter().map(|path| format!("path {path:?}")).zip(self.paths))
    }

    /// Returns the names of the faults and paths that never occurred.
    pub fn list_missing(&self) -> Vec<String> {
        self.list_counts().filter(|(_, count)| *count == 0).map(|(name, _)| name).collect()
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.list_counts().try_for_each(|(name, count)| writeln!(formatter, "{name:<34}{count:>12}"))
    }
}
