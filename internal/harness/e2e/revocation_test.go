package e2e

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/knownissue"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/network/transport"
	"github.com/larchkv/larch/internal/ops/adminclient"
	"github.com/larchkv/larch/internal/ops/adminpb"
	larchpb "github.com/larchkv/larch/proto"
)

// offer shows a token to the second node by gRPC and by Redis, and returns the first word of each answer.
func (c secureCluster) offer(token string) string {
	ctx, cancel := context.WithTimeout(c.t.Context(), waitLimit)
	defer cancel()
	conn := c.grpc(c.ca, token)
	defer conn.Close()
	_, err := adminpb.NewAdminClient(conn).Identify(ctx, &adminpb.Empty{})
	if status.Code(err) == codes.Unavailable {
		return "closed"
	}
	byGRPC, _, _ := strings.Cut(status.Convert(err).Message(), " ")
	port, err := tls.Dial("tcp", c.Node(1).Resp, c.tls(c.ca))
	must(c.t, err)
	defer port.Close()
	must(c.t, port.SetDeadline(time.Now().Add(waitLimit)))
	fmt.Fprintf(port, "AUTH %s\r\nQUIT\r\n", token)
	reply, _ := io.ReadAll(port)
	return strings.TrimSpace(byGRPC + " " + strings.Fields(string(reply) + " closed")[0])
}

func (c secureCluster) awaitAnswer(token, want string) {
	c.t.Helper()
	eventually(c.t, func() error {
		if got := c.offer(token); got != want {
			return fmt.Errorf("a token is answered %q, not %q", got, want)
		}
		return nil
	})
}

func TestANodeThatMissedARevocationRefusesTheToken(t *testing.T) {
	t.Parallel()
	c := startSecure(t)
	absent, kept := c.Node(1), c.token("kept --role admin")
	for name, way := range map[string]struct{ leave, comeBack func() }{
		"killed": {absent.Kill, func() { must(t, absent.Spawn()) }},
		"frozen": {absent.Pause, absent.Resume},
	} {
		stolen := c.token(name + " --role admin")
		c.awaitAnswer(stolen, "+OK")
		time.Sleep(500 * time.Millisecond) // for the node to save it
		way.leave()
		c.verb("token revoke "+name+" --certs "+c.admin).prints("Not confirmed by", "Revoked")

		// The others are frozen, so that the thief is heard before the news is.
		c.Node(0).Pause()
		c.Node(2).Pause()
		time.Sleep(200 * time.Millisecond) // for the signals to land
		way.comeBack()
		got := c.offer(stolen)
		for deadline := time.Now().Add(waitLimit); got == "closed" && time.Now().Before(deadline); got = c.offer(stolen) {
			time.Sleep(20 * time.Millisecond)
		}
		// What the others had sent to a frozen node may have told it, but it cannot be sure.
		if got != "TRYAGAIN -TRYAGAIN" {
			t.Errorf("a node that was %s answers %q", name, got)
		}
		c.Node(0).Resume()
		c.Node(2).Resume()
		c.awaitAnswer(stolen, "NOAUTH -NOAUTH")
		c.awaitAnswer(kept, "+OK")
	}
}

func TestANodeThatRefusedHandshakesAsItStartedTakesANewConnectionsWrite(t *testing.T) {
	t.Parallel()
	c := startSecure(t)
	token := c.token("kept --role admin")
	c.Node(1).Kill()
	c.Node(0).Pause()
	c.Node(2).Pause()
	must(t, c.Node(1).Spawn())
	c.awaitAnswer(token, "TRYAGAIN -TRYAGAIN")
	for began := time.Now(); time.Since(began) < 8*time.Second; time.Sleep(100 * time.Millisecond) {
		c.offer(token)
	}
	c.Node(0).Resume()
	c.Node(2).Resume()
	var shown error
	eventually(t, func() error {
		port, err := tls.Dial("tcp", c.Node(1).Resp, c.tls(c.ca))
		must(t, err)
		defer port.Close()
		must(t, port.SetDeadline(time.Now().Add(waitLimit)))
		fmt.Fprintf(port, "AUTH %s\r\nSET k v\r\nQUIT\r\n", token)
		replies, _ := io.ReadAll(port)
		if !strings.HasPrefix(string(replies), "+OK") {
			return fmt.Errorf("the token is answered %q", replies)
		}
		if strings.Contains(string(replies), "-TRYAGAIN") {
			shown = fmt.Errorf("the replies are %q", replies)
		}
		return nil
	})
	must(t, shown)
}

func TestALateCopyOfACreationDoesNotUndoARevocation(t *testing.T) {
	t.Parallel()
	c := startSecure(t)
	token, record, err := auth.Issue("till", auth.Grant{Role: auth.Admin})
	must(t, err)
	node, request := adminpb.NewAdminClient(c.grpc(c.admin, "")), &adminpb.PutTokenRequest{Name: "till", Record: []byte(record)}
	_, err = node.PutToken(bounded(t), request)
	must(t, err)
	for _, addr := range c.Addrs() { // a refusal confirms nothing from a node that never knew the token
		eventually(t, func() error {
			return larch(t, "", "token", "list", "--addr", addr, "--certs", c.ca, "--token", token).err
		})
	}
	c.awaitAnswer(token, "+OK")
	larch(t, "", "token", "revoke", "till", "--addr", c.Node(1).Addr, "--certs", c.ca, "--token", token).prints("Revoked")
	if _, err := node.PutToken(bounded(t), request); err == nil {
		t.Error("the token was made again")
	}
	c.awaitAnswer(c.token("till --role admin"), "+OK")
}

// The thief sends a call's headers before the revocation, and the rest after it.
func TestARevokedTokenCreatesNoOther(t *testing.T) {
	t.Parallel()
	c := startSecure(t)
	conn := c.grpc(c.ca, c.token("stolen --role admin"))
	call, err := conn.NewStream(bounded(t), &grpc.StreamDesc{}, adminpb.Admin_PutToken_FullMethodName)
	must(t, err)
	_, err = adminpb.NewAdminClient(conn).ListTokens(bounded(t), &adminpb.Empty{}) // so the headers have arrived
	must(t, err)
	c.verb("token revoke stolen --certs " + c.admin).prints("Revoked")

	_, record, err := auth.Issue("minted", auth.Grant{Role: auth.Admin})
	must(t, err)
	must(t, call.SendMsg(&adminpb.PutTokenRequest{Name: "minted", Record: []byte(record)}))
	if err := call.RecvMsg(&adminpb.Empty{}); !strings.Contains(fmt.Sprint(err), "revoked") {
		t.Errorf("the creation was answered %v", err)
	}
	if list := c.verb("token list --certs " + c.admin).prints().stdout; strings.Contains(list, "minted") {
		t.Errorf("the tokens are:\n%s", list)
	}
}

func TestRunningNodesAcceptTokensWithoutTheDirectory(t *testing.T) {
	t.Parallel()
	c := startSecureWith(t, 5, 3)
	token := c.token("kept --role admin")
	c.verb("split a b c d e f g h i j k l m n o p q r s t u v w x --certs " + c.admin).prints()
	asked, neighbour := c.Node(1).ID(), keyspace.NodeID(0)
	eventually(t, func() error {
		var ranges []adminclient.Range
		c.verb("ranges --directory --json --certs " + c.admin).decode(&ranges)
		for _, n := range c.Nodes() {
			neighbour = n.ID()
			lacksPair := func(r adminclient.Range) bool {
				return len(r.Replicas) != 3 || len(slices.DeleteFunc(slices.Clone(r.Replicas), func(m adminclient.Replica) bool { return m.Node != asked && m.Node != neighbour })) < 2
			}
			if len(ranges[0].Replicas) == 3 && lacksPair(ranges[0]) && len(slices.DeleteFunc(slices.Clone(ranges), lacksPair)) > 1 {
				return nil
			}
		}
		return errors.New("no two nodes are a majority of some ranges, and not of the directory")
	})
	time.Sleep(time.Second) // for the map to reach every node
	for _, n := range c.Nodes() {
		if n.ID() != asked && n.ID() != neighbour {
			n.Kill()
		}
	}
	time.Sleep(auth.Trust * 3 / 2)
	if got := c.offer(token); got != "+OK" {
		t.Errorf("a node that still has a range answers %q", got)
	}
}

// The rest may be running, and have removed them.
func TestTwoNodesThatCanServeNothingBecomeUnsureOfTheirTokens(t *testing.T) {
	t.Parallel()
	c := startSecureOf(t, 5)
	token := c.token("kept --role admin")
	for _, n := range c.Nodes()[2:] {
		n.Kill()
	}
	time.Sleep(auth.Trust + auth.TrustMargin)
	if got := c.offer(token); got != "TRYAGAIN -TRYAGAIN" {
		t.Errorf("one answers %q", got)
	}
}

func TestAStockTakeThatIsForbiddenLeavesNothingToFinish(t *testing.T) {
	t.Parallel()
	c := startSecure(t)
	var rows strings.Builder
	for i := range 20_000 {
		fmt.Fprintf(&rows, "k%05d,100\n", i)
	}
	writer := " --certs " + c.ca + " --token " + c.token("till --role write")
	c.feed(rows.String(), "import -"+writer).prints("Imported 20,000 of")
	c.feed(rows.String(), "import - --again --ranges 4"+writer).fails("NOPERM")
	c.feed(rows.String(), "import -"+writer).fails("imported before")
}

func TestARefusedTokenHasAReasonOverGRPC(t *testing.T) {
	t.Parallel()
	c := startSecure(t)
	conn := c.grpc(c.ca, "larch.nobody.wrong")
	eventually(t, func() error { // the node may at first be unsure
		_, err := adminpb.NewAdminClient(conn).Identify(bounded(t), &adminpb.Empty{})
		if details := status.Convert(err).Details(); len(details) != 1 || details[0].(*errdetails.ErrorInfo).Reason != "NOAUTH" {
			return fmt.Errorf("%v has the details %v", err, details)
		}
		return nil
	})
}

func TestStatusNamesANodeThatRefusesEveryToken(t *testing.T) {
	t.Parallel()
	c := startSecure(t)
	c.Node(1).Kill()
	c.Node(2).Kill()
	eventually(t, func() error {
		if said := c.verb("status --certs " + c.admin).stdout; !strings.Contains(said, "On n1, every token is refused") {
			return fmt.Errorf("the status is %s", said)
		}
		return nil
	})
}

func TestARevocationFailsWhileTwoNodesMayNotKnow(t *testing.T) {
	t.Parallel()
	c := startSecureOf(t, 5)
	c.token("stolen --role admin")
	c.Node(3).Pause()
	c.Node(4).Pause()
	c.verb("token revoke stolen --certs "+c.admin).fails("Not confirmed by", "run this again")
	c.Node(3).Resume()
	c.Node(4).Resume()
	c.verb("token revoke stolen --certs " + c.admin).prints("Revoked")
}

// The second node's ticks all come late, so that it never blames the others for their silence.
func TestANodeThatStuttersAloneBecomesUnsureOfItsTokens(t *testing.T) {
	t.Parallel()
	c := startSecure(t)
	token := c.token("kept --role admin")
	c.awaitAnswer(token, "+OK")
	alone := c.Node(1)
	port, err := tls.Dial("tcp", alone.Resp, c.tls(c.ca))
	must(t, err)
	defer port.Close()
	ask := func(command string) string {
		must(t, port.SetDeadline(time.Now().Add(waitLimit)))
		fmt.Fprintf(port, "%s\r\n", command)
		reply, _ := bufio.NewReader(port).ReadString('\n')
		return reply
	}
	if got := ask("AUTH " + token); got != "+OK\r\n" {
		t.Fatalf("it answers %q", got)
	}
	alone.Pause()
	c.Node(0).Pause()
	c.Node(2).Pause()
	for began := time.Now(); time.Since(began) < auth.Trust+2*time.Second; {
		time.Sleep(350 * time.Millisecond)
		alone.Resume()
		time.Sleep(100 * time.Millisecond)
		alone.Pause()
	}
	alone.Resume()
	if got := ask("PING"); !strings.HasPrefix(got, "-TRYAGAIN") { // which needs no second node
		t.Errorf("it answers %q", got)
	}
	if got := c.offer(token); got != "TRYAGAIN -TRYAGAIN" {
		t.Errorf("it answers %q", got)
	}
	c.Node(0).Resume()
	c.Node(2).Resume()
	c.awaitAnswer(token, "+OK")
}

func TestACallWhoseBodyComesAfterARevocationIsRefused(t *testing.T) {
	t.Parallel()
	c := startSecure(t)
	conn := c.grpc(c.ca, c.token("stolen --role admin"))
	call, err := conn.NewStream(bounded(t), &grpc.StreamDesc{}, adminpb.Admin_Summarize_FullMethodName)
	must(t, err)
	_, err = adminpb.NewAdminClient(conn).ListTokens(bounded(t), &adminpb.Empty{}) // so the headers have arrived
	must(t, err)
	c.verb("token revoke stolen --certs " + c.admin).prints("Revoked")
	must(t, call.SendMsg(&adminpb.Empty{}))
	if err := call.RecvMsg(&adminpb.Summary{}); status.Code(err) != codes.Unauthenticated {
		t.Errorf("it was answered %v", err)
	}
}

func TestATokenThatHasTakenEveryPlaceCanBeRevoked(t *testing.T) {
	t.Parallel()
	const places = 126
	c := startSecureAs(t, devcluster.Config{Nodes: 1, Binary: withOpenFiles(t, 1024)}, 1)
	token, admin, n := c.token("hog --role read"), c.token("ann --role admin"), c.Node(0)
	c.verb("token list --certs " + c.ca + " --token " + admin).prints("hog")
	connect := func() error {
		conn, err := grpc.NewClient(n.Addr, adminclient.Credentials(c.tls(c.ca), token)...)
		must(t, err)
		if _, err = larchpb.NewLarchClient(conn).Topology(bounded(t), &larchpb.TopologyRequest{}); err != nil {
			conn.Close()
		}
		t.Cleanup(func() { conn.Close() })
		return err
	}
	for range places {
		eventually(t, connect)
	}
	if connect() == nil {
		t.Fatal("a token has one place too many")
	}
	c.verb("token list --certs " + c.ca + " --token " + admin).prints("hog")
	plain, err := tls.Dial("tcp", n.Addr, &tls.Config{RootCAs: c.tls(c.ca).RootCAs, NextProtos: []string{"h2"}})
	if err == nil {
		defer plain.Close()
		if _, err := plain.Read(make([]byte, 1)); err == nil {
			t.Error("an ordinary client was greeted, and so would try no other node")
		}
	}
	token = admin // which now takes every spare place too
	for range transport.DefaultLimits.Spare {
		eventually(t, connect)
	}
	c.verb("token revoke hog --certs " + c.admin).prints("Revoked")
}

func TestARevocationOutlastsTheLossOfAMajority(t *testing.T) {
	t.Parallel()
	c := startSecure(t)
	survivor, stolen := c.Node(1), c.token("stolen --role admin")
	c.awaitAnswer(stolen, "+OK")
	c.verb("verify --certs " + c.admin).prints()
	survivor.Kill()
	c.verb("token revoke stolen --certs " + c.admin).prints("Revoked")
	c.Node(0).Kill()
	c.Node(2).Kill()
	must(t, survivor.Spawn())
	eventually(t, func() error {
		if got := c.offer(stolen); got == "closed" {
			return errors.New("the survivor has yet to start")
		}
		return nil
	})
	c.verb("recover --yes " + briefSilence + " --certs " + c.node).prints("Recovered")
	c.awaitAnswer(c.token("fresh --role admin"), "+OK")
	if c.offer(stolen) == "+OK" {
		t.Error("the revoked token is accepted")
	}
}

func TestRecoverKeepsTokensOnTheOperatorsWord(t *testing.T) {
	t.Parallel()
	c := startSecure(t)
	kept := c.token("kept --role admin")
	c.verb("verify --certs " + c.admin).prints()
	c.Node(0).Kill()
	c.Node(2).Kill()
	c.verb("recover --dry-run "+briefSilence+" --certs "+c.node).prints("Revoked: every token", "--keep-tokens")
	c.verb("recover --yes --keep-tokens " + briefSilence + " --certs " + c.node).prints("Recovered")
	c.awaitAnswer(kept, "+OK")
}

// Tokens count again as soon as the nodes are given certificates.
func TestRecoverRevokesTokensThoughTheNodesRunWithoutTLS(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.verb("token create stolen --role admin").prints()
	c.verb("verify").prints()
	c.Node(1).Kill()
	c.Node(2).Kill()
	c.verb("recover --yes " + briefSilence).prints("Recovered")
	if list := c.verb("token list").prints().stdout; strings.Contains(list, "stolen") {
		t.Errorf("the token is still valid:\n%s", list)
	}
}

// acceptance returns an error if a token is accepted, once the second node has come to a decision about it.
func (c secureCluster) acceptance(token string) (accepted error) {
	eventually(c.t, func() error {
		got := c.offer(token)
		if got == "+OK" {
			accepted = errors.New("the revoked token is accepted")
		} else if !strings.Contains(got, "NOAUTH") {
			return errors.New(got)
		}
		return nil
	})
	return accepted
}

func TestKnownIssueAFalseKeepTokensRevivesARevokedToken(t *testing.T) {
	t.Parallel()
	c := startSecure(t)
	survivor, stolen := c.Node(1), c.token("stolen --role admin")
	c.verb("verify --certs " + c.admin).prints()
	survivor.Kill()
	c.verb("token revoke stolen --certs " + c.admin).prints("Revoked")
	c.Node(0).Kill()
	c.Node(2).Kill()
	must(t, survivor.Spawn())
	c.awaitAnswer(stolen, "TRYAGAIN -TRYAGAIN")
	c.verb("recover --yes --keep-tokens " + briefSilence + " --certs " + c.node).prints("Recovered")
	knownissue.Expect(t, "recover-revives-revoked-token", c.acceptance(stolen))
}

func TestKnownIssueAFalseWipedLeavesARevokedTokenWorking(t *testing.T) {
	t.Parallel()
	c := startSecure(t)
	stolen := c.token("stolen --role admin")
	c.verb("verify --certs " + c.admin).prints()
	c.Node(1).Kill()
	c.Node(2).Kill()
	c.verb("recover --yes --keep-tokens " + briefSilence + " --certs " + c.node).prints("Recovered")
	for range 2 {
		_, err := c.Add(bounded(t))
		must(t, err)
	}
	for _, node := range []string{"n2", "n3"} {
		c.verb("node remove " + node + " --certs " + c.admin).prints("is removed")
	}
	c.verb("token revoke stolen --wiped --yes --certs " + c.admin).prints("Revoked")
	for _, n := range c.Nodes() { // or the recovered nodes would freeze the two
		n.Kill()
	}
	must(t, errors.Join(c.Node(1).Spawn(), c.Node(2).Spawn()))
	knownissue.Expect(t, "majority-behind-a-cut", c.acceptance(stolen))
}

func TestARevocationFailsWhileNodesThatWereGivenUpMayServe(t *testing.T) {
	t.Parallel()
	c := startSecure(t)
	c.token("stolen --role admin")
	admin := " --certs " + c.admin
	c.verb("verify" + admin).prints()
	c.Node(1).Kill()
	c.Node(2).Kill()
	eventually(t, func() error {
		if status := c.verb("status" + admin).stdout; !strings.Contains(status, "no majority") {
			return errors.New(status)
		}
		return nil
	})
	c.verb("recover --yes " + briefSilence + " --certs " + c.node).prints("Recovered")
	for range 2 {
		_, err := c.Add(bounded(t))
		must(t, err)
	}
	for _, node := range []string{"n2", "n3"} {
		c.verb("node remove " + node + admin).prints("is removed")
	}
	c.verb("token revoke stolen"+admin).fails("Not confirmed by", "--wiped")
	c.verb("token revoke stolen --wiped"+admin).fails("Must be wiped: the folder of n2", c.Node(1).Addr, "Not confirmed by")
	c.feed("they are off\n", "token revoke stolen --wiped"+admin).prints("Revoked")
}

func TestWipedNamesTheOriginalOfACopyAndNotTheCopy(t *testing.T) {
	t.Parallel()
	c := startSecureOf(t, 1)
	c.token("stolen --role admin")
	original := c.Node(0)
	original.Kill()
	copied := cloneOf(t, original)
	copied.Data, copied.Join = copiedElsewhere(t, original).Data, nil
	spawn(t, copied)
	awaitLog(t, copied, "nothing can show that a copy has every write")
	larch(t, "", "recover", "--restored", "--yes", briefSilence, "--addr", copied.Addr, "--certs", c.node).prints("Recovered")
	larch(t, "", "token", "revoke", "stolen", "--wiped", "--addr", copied.Addr, "--certs", c.admin).
		fails(original.Addr + ". Keep the folder on which n1 now runs, at " + copied.Addr)
}

// Two removed nodes that have not heard of their removal may be showing their metrics and console to the token.
func TestARevocationFailsWhileTwoRemovedNodesMayNotKnow(t *testing.T) {
	t.Parallel()
	c := startSecure(t)
	c.token("stolen --role admin")
	admin := " --certs " + c.admin
	var added []*devcluster.Node
	for range 4 {
		n, err := c.Add(bounded(t))
		must(t, err)
		added = append(added, n)
	}
	remove := func(n *devcluster.Node) { c.verb(fmt.Sprint("node remove ", n.ID(), admin)).prints("is removed") }
	for _, n := range added[:2] { // these hear of their removal
		remove(n)
		n.Kill()
	}
	for _, n := range added[2:] {
		c.verb(fmt.Sprint("node drain ", n.ID(), admin)).prints()
		n.Kill()
	}
	remove(added[2])
	remove(added[3])
	unaware := fmt.Sprintf("Not confirmed by n%d, n%d,", added[2].ID(), added[3].ID())
	c.verb("token revoke stolen"+admin).fails(unaware, "--wiped")
	c.verb("token revoke stolen --wiped --yes" + admin).prints("Revoked")
	c.token("later --role read")
	c.verb("token revoke later" + admin).prints("Revoked")
}
