//! The native functions that the prelude receives.

use std::ffi::CStr;

macro_rules! define_natives {
    ($($variant:ident = $name:literal,)*) => {
        /// A function that the prelude receives.
        #[derive(Clone, Copy)]
        pub(crate) enum Native {
            $($variant,)*
        }

        impl Native {
            /// Each function with its name in JavaScript, by id.
            pub(crate) const ALL: &[(Self, &CStr)] = &[$((Self::$variant, $name)),*];
        }
    };
}

define_natives! {
    Get = c"get",
    Scan = c"scan",
    Count = c"count",
    Insert = c"insert",
    Upsert = c"upsert",
    Update = c"update",
    Delete = c"delete",
    Emit = c"emit",
    Revoke = c"revoke",
    ScheduleTask = c"scheduleTask",
    CancelTask = c"cancelTask",
    GetTask = c"getTask",
    GetNow = c"getNow",
    GetSubject = c"getSubject",
    GetRoles = c"getRoles",
    GetClaims = c"getClaims",
    GetTaskInfo = c"getTaskInfo",
    GetRandomNumber = c"getRandomNumber",
    GetRandomUuid = c"getRandomUuid",
    GetRandomBytes = c"getRandomBytes",
    ToLocalTime = c"toLocalTime",
    ParseUrl = c"parseUrl",
    UpdateUrl = c"updateUrl",
    ParseQuery = c"parseQuery",
    EncodeQueryText = c"encodeQueryText",
    EncodeText = c"encodeText",
    DecodeText = c"decodeText",
    FindEncoding = c"findEncoding",
    WriteLog = c"writeLog",
    GetVariable = c"getVariable",
    Hash = c"hash",
    Hmac = c"hmac",
    TimingSafeEqual = c"timingSafeEqual",
    SignToken = c"signToken",
}
