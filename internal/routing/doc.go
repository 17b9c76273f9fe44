// Package routing takes a call to the node that leads its range, from a Go client or from another node.
//
//   - router finds the leader, and retries until it has an answer.
//   - call batches calls into messages and matches the replies.
//   - stream carries those messages for the Go client, and forward between nodes.
//   - relay takes nodes' messages round a dead link.
//   - seeds finds which cluster some addresses lead to.
//   - cartdriver sends the writes that carts owe their lines, and cartaudit checks that carts and lines agree.
//   - cut chooses the moment of an export, and settles the carts that were then under way.
//
// A write is given a nonce and a stamp before it is first sent. Every retry repeats both, so it applies at most once.
//
// # Retries
//
// The router follows a Redirect, and retries an Unavailable until the deadline. If a copy goes unanswered it sends
// another, ever more patiently, and still takes a late answer if that binds the later copies. It retries an Overloaded
// or a DiskFull at most twice, within a retry budget, unless the caller would rather wait out an overload, or its cart
// has been accepted. A client's router takes an Unauthenticated to the range's other voters until at least half have
// said so, since one may not have heard of a new token. When it gives up, the caller gets TRYAGAIN if every copy was
// refused, and UNKNOWN if any may have been applied.
//
// A router sends an overloaded leader one and a half times what it serves, and refuses the rest itself. It also sends
// less while answers keep coming 50 ms late.
//
// A Go client that was frozen for over five periods waits up to a second for a fresh tick. A write's stamp then rises
// by no more than the time slept before the write came, and no more than the window. If the client's clock stood still
// too, as in a laptop's sleep, its first writes get TRYAGAIN.
//
// # Scans
//
// RANGE, gRPC's Scan and the Go client all read through router.Listing. It asks one range for a page. Each range that
// it finishes lets it ask seven more at once, up to 256, as long as recent pages suggest that its LIMIT and its reply
// size limit will cover them. So 300 small ranges take about four round trips, and large ones are read in turn.
//
// The pages that are out share that size limit, and each ends where the next begins. A page that stops early at a split
// is continued before any later one is used. One that reaches the size limit cancels those after it, and the scan goes
// on with one range. Each page is a linearizable read, but they are not read in key order.
//
// # Carts
//
// Package cartdriver finishes carts. A new leader finds its work by a survey: a background search of the range's tree
// of carts, by the tags of its files. Surveys also put the carts which expire within a minute on the range's docket, so
// the others take no memory.
//
// A range that does not answer is tried with one write at a time. Once 64 wait for it, new carts that need it get
// TRYAGAIN. The carts that wait hold up no others, and beyond 1/128 of --memory the driver forgets them until the range
// is back. A full disk takes endings, and raises the floor in place of storing an empty line.
package routing
