"""A build refuses the data folder of a build with another disk format, says why, and changes nothing."""

import pathlib
import subprocess

from cluster import Cluster, eventually
from resp import exchange


def contents(folder):
    return {path: path.is_file() and path.read_bytes() for path in pathlib.Path(folder).rglob("*")}


def check_refusal(cluster, stranger, verdicts):
    def answers(command, reply):
        return eventually(lambda: [call.reply for call in exchange(node.resp, [command], [])] == [reply], 60)

    cluster.start_nodes(1)
    cluster.run("init", "--replicas", "1").check_returncode()
    node, = cluster.nodes
    verdicts.expect("command-line", answers(("STOCK.ADD", "k", 7, "a"), 7), "a new cluster took no write")
    node.stop()
    before = contents(node.data)
    result = subprocess.run([stranger, *node.argv[1:]], capture_output=True, text=True, timeout=30)
    verdicts.expect("command-line", result.returncode != 0 and "format" in result.stderr, result)
    verdicts.expect("command-line", contents(node.data) == before, stranger, "changed", node.data)
    node.start()
    verdicts.expect("command-line", answers(("STOCK.GET", "k"), [7, 0]), "the folder is of no use after", stranger)


def formats(older, cluster, verdicts, _seed):
    check_refusal(cluster, older, verdicts)
    with Cluster(older, f"{cluster.folder}/older") as other:
        check_refusal(other, cluster.binary, verdicts)
