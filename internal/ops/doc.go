// Package ops has the workflows that an operator runs against a whole cluster. Command larch gives them flags, and
// prints what they report.
//
//   - adminclient asks every node's admin service, and puts the answers together. adminpb is that service's protocol.
//   - archive backs a cluster up and restores it, and objects keeps a backup in a folder or in S3.
//   - bulk imports and exports stock counts as CSV, and undoes an import.
//   - cartmend mends the carts that a recovery has left broken.
package ops
