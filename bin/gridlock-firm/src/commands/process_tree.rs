//! A command that can be ended together with all that it has started.

use std::io;
use std::process::{Child, Command};

pub struct ProcessTree {
    pub child: Child,
    /// On Unix the command has a process group of its own, which the terminal's interrupt does not reach. This shell
    /// leads that group, and ends it once its input is closed, as it is when this process ends in any way.
    pub guard: Option<Child>,
}

impl ProcessTree {
    #[cfg(unix)]
    pub fn spawn(command: &mut Command) -> io::Result<Self> {
        use std::os::unix::process::CommandExt;
        use std::process::Stdio;

        let mut guard = Command::new("sh");
        guard.args(["-c", "trap '' HUP TTIN TTOU; read line; kill -KILL 0"]).process_group(0);
        let mut guard = guard.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        let child =
            command.process_group(guard.id().cast_signed()).spawn().inspect_err(|_| drop(guard.wait()))?;
        Ok(Self { child, guard: Some(guard) })
    }

    #[cfg(not(unix))]
    pub fn spawn(command: &mut Command) -> io::Result<Self> {
        Ok(Self { child: command.spawn()?, guard: None })
    }

    /// The child must not have been waited for.
    pub fn kill(&mut self) {
        #[cfg(unix)]
        if let Some(guard) = &self.guard {
            use rustix::process::{Pid, Signal, kill_process_group};
            kill_process_group(Pid::from_child(guard), Signal::KILL).ok();
        }
        if cfg!(windows) {
            let id = self.child.id().to_string();
            Command::new("taskkill").args(["/F", "/T", "/PID", &id]).output().ok();
        }
        self.child.kill().ok();
    }

    /// Once the child has ended. What it has left running goes on.
    pub fn release(self) {
        if let Some(mut guard) = self.guard {
            guard.kill().and_then(|()| guard.wait()).ok();
        }
    }
}
