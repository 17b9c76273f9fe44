# The loss of most nodes paged nobody

**How it showed.** In the documented set-up, with TLS and a token for Prometheus, two nodes of three were killed. The survivor's `/metrics` answered 503, so no rule that pages had any data. With every node down it is the same.

**Found by.** An independent review of the operator's tools.

**Cause.** Every such rule went by the nodes' own metrics, and a node without a majority rightly refuses tokens. `TestMetricsFeedTheAlerts` had passed only by reading in the five seconds before that.

**Fix.** `LarchMostNodesDown` pages when half of the nodes or more do not answer Prometheus.

**Test.** Its case in `deploy/alerts_test.yml`. `TestMetricsFeedTheAlerts` now requires the 503, and reads the survivor's metrics with an admin's certificate.

**Cost.** None. **Not done.** Letting a token read metrics meanwhile: it may have been revoked.
