# Ending node processes with their parent

Tests and benchmarks start hundreds of nodes and are themselves killed with SIGKILL, so `Drop` is not enough.

`PR_SET_PDEATHSIG` was rejected without a measurement. It exists only on Linux, and fires when the spawning thread ends,
not the process. It also needs `pre_exec`, which is unsafe and replaces `posix_spawn` by `fork`: the benchmark driver would
copy its page tables at each restart of a node, inside the latency that it measures.

Instead, the nodes join the process group of a shell that blocks on a pipe from the parent, and that kills its group at
end of file. This costs one idle process per cluster. Ctrl-C also reaches only the parent, which decides how the nodes
stop. If the shell and the parent both get SIGKILL, the nodes survive.
