# 230: `cluster up` fails to restart if an API port has been taken

- **Who found it:** a model, running the tests of the commands on a busy machine.
- **How it showed:** once, the second `cluster up` of a directory failed because an API port was in use.
- **Cause:** the first start let the kernel choose the API ports, and a restart reuses them. Any outgoing connection can get an ephemeral port in between.
- **Fix:** the API gets the TCP port with the number of the node's reserved UDP port, which is below the ephemeral range. The socket that held the port within one process is gone.
- **Test:** `cluster_up_chooses_no_ephemeral_api_port`, which fails without the fix.
