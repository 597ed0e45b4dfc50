//! Passes the fsyncs of a thread with a low priority to the kernel's workers, through Linux's asynchronous IO.
//!
//! The writeback throttle admits a busy disk's flushes in groups, and the next group only once all of the last are
//! done. An admitted thread that waits for a core keeps the disk idle for everyone. See `journal/fsync-offload.md`.

#![allow(unsafe_code, reason = "neither std nor rustix wraps io_submit")]

use std::cell::Cell;
use std::fs::File;
use std::io::{self, IoSlice};
use std::os::fd::AsRawFd as _;
use std::sync::OnceLock;

const IOCB_CMD_FDSYNC: u16 = 3;
const IOCB_CMD_PWRITEV: u16 = 8;

thread_local! {
    /// The id of this thread's `Context`, which has no request between two calls of `run_request`.
    static CONTEXT_ID: Cell<Option<libc::c_ulong>> = const { Cell::new(None) };
}

/// The kernel's `struct iocb`, on a little-endian processor. libc defines it only for glibc.
#[derive(Default)]
#[repr(C)]
struct Request {
    data: u64,
    key: u32,
    write_flags: i32,
    opcode: u16,
    priority: i16,
    descriptor: i32,
    buffer_address: u64,
    buffer_count: u64,
    offset: u64,
    reserved: [u64; 2],
}

/// The kernel's `struct io_event`.
#[derive(Default)]
#[repr(C)]
struct Completion {
    data: u64,
    request_address: u64,
    result: i64,
    reserved: i64,
}

struct Context(libc::c_ulong);

impl Context {
    /// `None` if a sandbox refuses `io_setup` or `io_getevents`, or `fs.aio-max-nr` is reached.
    fn create_context() -> Option<Self> {
        let mut id: libc::c_ulong = 0;
        // SAFETY: the kernel writes only `id`.
        let context =
            (unsafe { libc::syscall(libc::SYS_io_setup, 1_usize, &raw mut id) } == 0).then(|| Self(id))?;
        // After `io_submit` it is too late to fall back. With a minimum count of 0, the call does not wait.
        read_completion(id, 0).is_ok().then_some(context)
    }
}

impl Drop for Context {
    fn drop(&mut self) {
        CONTEXT_ID.set(None);
        let id = self.0;
        // SAFETY: the context has no request, and no thread uses `id` again.
        let destroy_context = move || unsafe { libc::syscall(libc::SYS_io_destroy, id) };
        // The call waits for tens of milliseconds. The exit of a process that has a context does too, before it closes
        // its sockets, which is why a leader keeps none.
        if std::thread::Builder::new().name("io-destroy".to_owned()).spawn(destroy_context).is_err() {
            destroy_context();
        }
    }
}

/// Runs `work`, whose fsyncs on this thread still return only once they are done. If the kernel refuses
/// asynchronous IO, they are ordinary ones.
pub fn run_with_offloaded_fsyncs<T>(work: impl FnOnce() -> T) -> T {
    let context = Context::create_context();
    CONTEXT_ID.set(context.as_ref().map(|context| context.0));
    work()
}

/// Like `fdatasync`. `None` if this thread does not offload, or the kernel has refused the request.
pub fn fsync_file(file: &File) -> Option<io::Result<()>> {
    let request = Request { opcode: IOCB_CMD_FDSYNC, descriptor: file.as_raw_fd(), ..Request::default() };
    // SAFETY: the request has no buffer.
    Some(unsafe { run_request(request) }?.map(drop))
}

/// Whether the file system is known to fsync an asynchronous write with `RWF_DSYNC`. FUSE, for one, may skip that.
pub fn supports_durable_writes(file: &File) -> bool {
    const EXT4_MAGIC: u32 = 0xef53;
    const XFS_MAGIC: u32 = 0x5846_5342;
    const TMPFS_MAGIC: u32 = 0x0102_1994;
    rustix::fs::fstatfs(file)
        .is_ok_and(|status| [EXT4_MAGIC, XFS_MAGIC, TMPFS_MAGIC].contains(&(status.f_type as u32)))
}

/// Whether the kernel refuses an empty write with an unknown flag. An emulation such as gVisor may ignore all flags.
fn probe_write_flags(file: &File) -> bool {
    let (opcode, descriptor) = (IOCB_CMD_PWRITEV, file.as_raw_fd());
    // SAFETY: the request has no buffer.
    let result =
        unsafe { run_request(Request { opcode, write_flags: i32::MIN, descriptor, ..Request::default() }) };
    result.is_none() && io::Error::last_os_error().raw_os_error() == Some(libc::EOPNOTSUPP)
}

/// Like `pwritev2` with `RWF_DSYNC`, which makes only the written bytes durable. `None` as for [`fsync_file`].
/// [`supports_durable_writes`] must hold for `file`.
///
/// The calling thread does the fsync itself unless `file` has `O_DIRECT`, and already has all of these bytes.
pub fn write_durably(file: &File, slice: IoSlice<'_>, offset: u64) -> Option<io::Result<usize>> {
    static HAS_WRITE_FLAGS: OnceLock<bool> = OnceLock::new();
    if CONTEXT_ID.get().is_none() || !HAS_WRITE_FLAGS.get_or_init(|| probe_write_flags(file)) {
        return None;
    }
    let request = Request {
        opcode: IOCB_CMD_PWRITEV,
        write_flags: libc::RWF_DSYNC,
        descriptor: file.as_raw_fd(),
        buffer_address: (&raw const slice).expose_provenance() as u64,
        buffer_count: 1,
        offset,
        ..Request::default()
    };
    // SAFETY: `IoSlice` has the layout of `iovec`, and borrows its bytes until this function returns.
    unsafe { run_request(request) }
}

/// Takes one completion from the context `id`. Waits for it unless `min_count` is 0.
fn read_completion(id: libc::c_ulong, min_count: usize) -> io::Result<Option<Completion>> {
    let (mut completion, no_timeout) = (Completion::default(), std::ptr::null::<libc::timespec>());
    // SAFETY: the kernel writes at most one `Completion`.
    match unsafe {
        libc::syscall(libc::SYS_io_getevents, id, min_count, 1_usize, &raw mut completion, no_timeout)
    } {
        ..0 => Err(io::Error::last_os_error()),
        count => Ok((count == 1).then_some(completion)),
    }
}

/// Submits `request` and waits for its result.
///
/// # Safety
///
/// The buffers of `request` must be valid for its operation until this function returns.
unsafe fn run_request(mut request: Request) -> Option<io::Result<usize>> {
    let (id, mut requests) = (CONTEXT_ID.get()?, [&raw mut request]);
    // SAFETY: `requests` has one valid pointer, and the caller answers for the buffers.
    if unsafe { libc::syscall(libc::SYS_io_submit, id, 1_usize, requests.as_mut_ptr()) } != 1 {
        return None;
    }
    let completion = loop {
        match read_completion(id, 1) {
            Ok(Some(completion)) => break completion,
            // A return would free the buffers during the write, and leave this completion to the next request.
            Err(error) if error.kind() != io::ErrorKind::Interrupted => {
                panic!("io_getevents failed after io_submit: {error}")
            }
            _ => {}
        }
    };
    Some(
        usize::try_from(completion.result)
            .map_err(|_| io::Error::from_raw_os_error(-completion.result as i32)),
    )
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt as _;

    use super::*;

    #[test]
    fn offloads_only_within_the_call_and_reports_each_result() {
        let file = tempfile::tempfile().unwrap();
        assert!(fsync_file(&file).is_none());
        assert!(!supports_durable_writes(&File::open("/proc/self/stat").unwrap()));
        run_with_offloaded_fsyncs(|| {
            assert_eq!(write_durably(&file, IoSlice::new(b"vote"), 2).unwrap().unwrap(), 4);
            fsync_file(&file).unwrap().unwrap();
            let error = write_durably(&File::create("/dev/full").unwrap(), IoSlice::new(b"vote"), 0);
            assert!(error.is_none_or(|result| result.is_err()));
            // The kernel refuses this request, so the ordinary call reports the error.
            assert!(crate::durability::fsync_file(&File::open("/dev/null").unwrap()).is_err());
            std::thread::scope(|scope| assert!(scope.spawn(|| fsync_file(&file)).join().unwrap().is_none()));
        });
        assert!(fsync_file(&file).is_none());
        let mut bytes = [1; 6];
        file.read_exact_at(&mut bytes, 0).unwrap();
        assert_eq!(&bytes, b"\0\0vote");
    }
}
