# The dashboard, the configuration file and the quota

## Dashboard

The constraint was no cost to an idle node. History in the node would need a timer, so the page samples `/metrics` and
computes rates itself. The price is an empty chart for the first minute. The files are ES modules with no build step.
They build DOM nodes only, and the Content-Security-Policy makes the browser refuse markup from strings.

The first screenshots showed what the assertions had not: a green "ready" above the error of a dead node, a site name
broken in a narrow window, and a shard count alone on a second row.

Shard health needs the controllers. Asking them on every scrape would make their load grow with the fleet, so only the
leader exports those gauges.

## Configuration file

A second structure for the file would repeat every option. The file's values become the defaults of the command-line
parser instead, which gives the precedence and new keys for free. The parser would blame the command line for an invalid
default, so each value is parsed once before, with its line number.

Letting client commands read `api` from the file was dropped: with `--data-dir` of a second node, `peer drain` could have
reached the first.

Measured on 29 rewritten forms of the sample file (BOM, CRLF, quoting and so on) and 11 of a member list: no form was
misread, and invalid ones were refused with the cause. An empty member list created an empty group in silence, and is now
refused.

That measurement missed a misread, which showed once the comparison included the node's log. The filter library takes
`log = "info."` or `"warning"` for a module's name, which disabled every line, errors included. Such a value is now refused.

## Quota

The first real-process test assumed that a 1 MiB quota stops sends near 1 MiB. It does not: messages count from their
checkpoint, which comes every 4 MiB. The test now uses 6 MiB and states the excess that it allows.

That showed a bug. Sends were refused after 4.05 MiB (measured), because a checkpoint's rows counted twice between its
commit and its end. The size is now taken at the checkpoint's start.
