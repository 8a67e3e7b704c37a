//! Files and directories with their own access control list. Outside a user's profile, the inherited one
//! lets every user read.

use std::ffi::{OsString, c_void};
use std::io::{self, ErrorKind};
use std::os::windows::ffi::OsStrExt;
use std::os::windows::io::FromRawHandle;
use std::path::{Component, Path, Prefix};
use std::ptr::null_mut;

use fs_err::{File, OpenOptions};
use windows_sys::Win32::Foundation::{
    GENERIC_READ, GENERIC_WRITE, HANDLE, INVALID_HANDLE_VALUE, LocalFree,
};
use windows_sys::Win32::Security::Authorization::{
    ConvertSidToStringSidW, ConvertStringSecurityDescriptorToSecurityDescriptorW, SDDL_REVISION_1,
};
use windows_sys::Win32::Security::{
    GetTokenInformation, SECURITY_ATTRIBUTES, TOKEN_USER, TokenUser,
};
use windows_sys::Win32::Storage::FileSystem::{
    CREATE_NEW, CreateDirectoryW, CreateFileW, FILE_ATTRIBUTE_NORMAL, FILE_SHARE_DELETE,
    FILE_SHARE_READ, FILE_SHARE_WRITE,
};

use super::{add_path_to_error, check_result};

/// The value of `GetCurrentProcessToken`, which is an inline function.
const PROCESS_TOKEN: HANDLE = -4isize as HANDLE;

/// Memory that a function of Windows has allocated for its caller.
struct LocalMemory(*mut c_void);

impl Drop for LocalMemory {
    fn drop(&mut self) {
        // SAFETY: the pointer is null or from `LocalAlloc`, and has no other owner.
        unsafe { LocalFree(self.0) };
    }
}

/// The user, not the owner: files of an elevated process belong to the administrators.
fn get_user_sid() -> io::Result<String> {
    let (mut user, mut sid) = ([TOKEN_USER::default(); 16], LocalMemory(null_mut()));
    let (buffer, length) = ((&raw mut user).cast(), size_of_val(&user) as u32);
    // SAFETY: `user` fits its first element and the SID, of at most 68 bytes, to which that points.
    // The text of a SID ends with 0.
    unsafe {
        check_result(GetTokenInformation(
            PROCESS_TOKEN,
            TokenUser,
            buffer,
            length,
            &mut 0,
        ))?;
        check_result(ConvertSidToStringSidW(
            user[0].User.Sid,
            (&raw mut sid.0).cast(),
        ))?;
        let units = (0..).map(|index| *sid.0.cast::<u16>().add(index));
        Ok(String::from_utf16_lossy(&Vec::from_iter(
            units.take_while(|&unit| unit != 0),
        )))
    }
}

/// Encodes `path` in the verbatim form, which is not limited to 260 characters.
fn encode_path(path: &Path) -> io::Result<Vec<u16>> {
    let path = std::path::absolute(path)?;
    let (prefix, skipped_count) = match path.components().next() {
        Some(Component::Prefix(prefix)) if matches!(prefix.kind(), Prefix::Disk(_)) => (r"\\?\", 0),
        Some(Component::Prefix(prefix)) if matches!(prefix.kind(), Prefix::UNC(..)) => {
            (r"\\?\UNC", 1)
        }
        _ => ("", 0),
    };
    let path = OsString::from(path);
    let units = path.encode_wide().skip(skipped_count);
    Ok(prefix.encode_utf16().chain(units).chain([0]).collect())
}

/// Calls `create` with `path`, and with attributes that give access only to this user and the system.
fn create_with_private_attributes<T>(
    path: &Path,
    create: impl FnOnce(*const u16, &SECURITY_ATTRIBUTES) -> io::Result<T>,
) -> io::Result<T> {
    // The list inherits nothing (P), and passes (OICI) full access (FA) on to a directory's entries.
    let text = format!("D:P(A;OICI;FA;;;{})(A;OICI;FA;;;SY)\0", get_user_sid()?);
    let text = Vec::from_iter(text.encode_utf16());
    let mut descriptor = LocalMemory(null_mut());
    // SAFETY: `text` ends with 0, and the length is optional.
    check_result(unsafe {
        ConvertStringSecurityDescriptorToSecurityDescriptorW(
            text.as_ptr(),
            SDDL_REVISION_1,
            &mut descriptor.0,
            null_mut(),
        )
    })?;
    let attributes = SECURITY_ATTRIBUTES {
        nLength: size_of::<SECURITY_ATTRIBUTES>() as u32,
        lpSecurityDescriptor: descriptor.0,
        bInheritHandle: 0,
    };
    create(encode_path(path)?.as_ptr(), &attributes)
        .map_err(|error| add_path_to_error(error, "create", path))
}

/// Creates `directory` and its missing ancestors, for this user only.
pub fn create_private_directory(directory: &Path) -> io::Result<()> {
    let directory = std::path::absolute(directory)?;
    let missing_paths = Vec::from_iter(directory.ancestors().take_while(|path| !path.is_dir()));
    for path in missing_paths.into_iter().rev() {
        // SAFETY: the name ends with 0, and the attributes are initialized.
        let result = create_with_private_attributes(path, |name, attributes| unsafe {
            check_result(CreateDirectoryW(name, attributes))
        });
        // Another process may have created it.
        if !path.is_dir() {
            result.map_err(|error| add_path_to_error(error, "create directory", &directory))?;
        }
    }
    Ok(())
}

/// Creates a file for this user only, open for reading and writing. Fails if it exists.
pub fn create_private_file(path: &Path) -> io::Result<File> {
    // SAFETY: the name ends with 0, the attributes are initialized, and the handle has no other owner.
    create_with_private_attributes(path, |name, attributes| unsafe {
        match CreateFileW(
            name,
            GENERIC_READ | GENERIC_WRITE,
            FILE_SHARE_READ | FILE_SHARE_WRITE | FILE_SHARE_DELETE,
            attributes,
            CREATE_NEW,
            FILE_ATTRIBUTE_NORMAL,
            null_mut(),
        ) {
            INVALID_HANDLE_VALUE => Err(io::Error::last_os_error()),
            handle => Ok(File::from_parts(
                std::fs::File::from_raw_handle(handle),
                path,
            )),
        }
    })
}

/// Opens a file with `options`. If it is absent, creates it for this user only.
pub fn open_private_file(path: &Path, options: &mut OpenOptions) -> io::Result<File> {
    match create_private_file(path) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
        _ => options.open(path),
    }
}
