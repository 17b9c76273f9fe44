package client

// CommitCartWithin is CommitCart with a grace that a test can outwait.
var CommitCartWithin = (*Client).commitCart
