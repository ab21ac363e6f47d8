# Retained values are owed until their acks

**Problem.** The retained values of a new filter were repeated only with a backlog, so a connection that ended behind its SUBACK lost them. The manual listed that as a difference from the standard. The other differences lose nothing without telling the client.

| Option | Result, by reasoning |
|---|---|
| Store every filter's position, and repeat while the cursor is before it | A quiet group's cursor never passes it, so each connection would repeat the values |
| Store each acknowledged key | A commit per window of values, and up to 255 bytes per filter |
| Store the position, and clear it after the last ack | Chosen |

The first page is read before the filter is saved. So a filter without values stores nothing, and neither does a session that ends with its connection. Any other subscribe takes one more commit after the acks, and a repeated one takes two.

**What it costs.** A connection that ends between the first ack and that commit repeats all values of the filter, also at QoS 2, where the rest was lost before. Removing that repeat needs the last received key of each filter in the session's exchanges, which are at their size limit. A repeated retained message is what each new SUBSCRIBE causes anyway.
