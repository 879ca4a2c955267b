//! The two steps of [`write`](super::write) for which Windows has calls of its own.
#![expect(unsafe_code, reason = "the standard library has neither call")]

use std::{
    fs::File,
    io,
    os::windows::{ffi::OsStrExt, io::FromRawHandle},
    path::Path,
    ptr::null_mut,
};

use windows_sys::{
    Win32::{
        Foundation::{GENERIC_WRITE, INVALID_HANDLE_VALUE, LocalFree},
        Security::{
            Authorization::{ConvertStringSecurityDescriptorToSecurityDescriptorW, SDDL_REVISION_1},
            SECURITY_ATTRIBUTES,
        },
        Storage::FileSystem::{
            CREATE_NEW, CreateFileW, FILE_ATTRIBUTE_NORMAL, MOVEFILE_REPLACE_EXISTING,
            MOVEFILE_WRITE_THROUGH, MoveFileExW,
        },
    },
    core::{PCWSTR, w},
};

/// In the Security Descriptor Definition Language: nothing is inherited, and only the system, the administrators and the
/// file's owner have access. That is Unix's mode 600, where root reads all.
const OWNER_ONLY: PCWSTR = w!("D:P(A;;FA;;;SY)(A;;FA;;;BA)(A;;FA;;;OW)");

/// Creates a file that only its owner can read.
pub fn create_private(path: &Path) -> io::Result<File> {
    let name = wide(path)?;
    let mut descriptor = null_mut();
    // SAFETY: the text ends in a zero, and `descriptor` may be written. Its size is optional.
    let is_converted = unsafe {
        ConvertStringSecurityDescriptorToSecurityDescriptorW(
            OWNER_ONLY,
            SDDL_REVISION_1,
            &mut descriptor,
            null_mut(),
        )
    };
    if is_converted == 0 {
        return Err(io::Error::last_os_error());
    }
    let attributes = SECURITY_ATTRIBUTES {
        nLength: size_of::<SECURITY_ATTRIBUTES>() as u32,
        lpSecurityDescriptor: descriptor,
        bInheritHandle: 0,
    };
    // SAFETY: the name ends in a zero, and the attributes and their descriptor outlive the call.
    let handle = unsafe {
        CreateFileW(
            name.as_ptr(),
            GENERIC_WRITE,
            0,
            &attributes,
            CREATE_NEW,
            FILE_ATTRIBUTE_NORMAL,
            null_mut(),
        )
    };
    let error = io::Error::last_os_error();
    // SAFETY: the conversion allocated it with `LocalAlloc`, and it is not used again.
    unsafe { LocalFree(descriptor) };
    if handle == INVALID_HANDLE_VALUE {
        return Err(error);
    }
    // SAFETY: the handle is open, and nothing else owns it.
    Ok(unsafe { File::from_raw_handle(handle) })
}

/// Renames a file, and returns once that is on the disk.
pub fn rename_durably(from: &Path, to: &Path) -> io::Result<()> {
    let [from, to] = [wide(from)?, wide(to)?];
    // SAFETY: both names end in a zero.
    let is_moved = unsafe {
        MoveFileExW(from.as_ptr(), to.as_ptr(), MOVEFILE_REPLACE_EXISTING | MOVEFILE_WRITE_THROUGH)
    };
    if is_moved == 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// The folder is spelt as `\\?\C:\…`, which lifts the limit of 260 characters.
fn wide(path: &Path) -> io::Result<Vec<u16>> {
    let (folder, name) = path.parent().zip(path.file_name()).ok_or(io::ErrorKind::InvalidInput)?;
    Ok(folder.canonicalize()?.join(name).as_os_str().encode_wide().chain([0]).collect())
}

/// `tools/night-under-wine` runs these.
#[cfg(test)]
mod tests {
    use windows_sys::Win32::Security::{
        Authorization::ConvertSecurityDescriptorToStringSecurityDescriptorW, DACL_SECURITY_INFORMATION,
        GetFileSecurityW,
    };

    use super::*;

    fn access_list(path: &Path) -> String {
        let name = wide(path).unwrap();
        let mut descriptor = [0u64; 512];
        let descriptor = descriptor.as_mut_ptr().cast();
        let mut text = null_mut();
        let mut length = 0;
        // SAFETY: the buffer has 4,096 bytes, and the text has the length that comes with it.
        unsafe {
            let part = DACL_SECURITY_INFORMATION;
            assert_ne!(GetFileSecurityW(name.as_ptr(), part, descriptor, 4096, &mut length), 0);
            let convert = ConvertSecurityDescriptorToStringSecurityDescriptorW;
            assert_ne!(convert(descriptor, SDDL_REVISION_1, part, &mut text, &mut length), 0);
            String::from_utf16_lossy(std::slice::from_raw_parts(text, length as usize))
        }
    }

    #[test]
    fn a_file_is_replaced_whole_and_other_users_cannot_read_it() {
        let folder = tempfile::tempdir().unwrap();
        let [usual, key] = ["usual", "firm.key"].map(|name| folder.path().join(name));
        std::fs::write(&usual, "").unwrap();
        for contents in [b"old", b"new"] {
            crate::files::write(&key, contents).unwrap();
        }
        assert_eq!(std::fs::read(&key).unwrap(), b"new");
        assert_eq!(folder.path().read_dir().unwrap().count(), 2);
        let list = access_list(&key);
        assert_ne!(list, access_list(&usual));
        assert!(["WD", "BU", "AU"].iter().all(|group| !list.contains(&format!(";{group})"))), "{list}");
    }
}
