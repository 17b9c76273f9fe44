package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

func init() {
	register(operating, "completion", "Print a script that lets a shell complete verbs and flags.", &completionCmd{})
}

type completionCmd struct {
	Shell string   `arg:"" enum:"bash,zsh,fish" help:"bash, zsh or fish. To try it: source <(larch completion bash)"`
	Words []string `arg:"" optional:"" help:"The script passes a command line here, to be told what may end it." empty:"word"`
}

// The scripts ask the binary, so they never go out of date. Where it has no suggestion, they offer files.
var completionScripts = map[string]string{
	"bash": `_larch() { COMPREPLY=($("$1" completion bash -- "${COMP_WORDS[@]:1:COMP_CWORD}")); }
complete -o default -F _larch larch`,
	"zsh": `#compdef larch
_larch() { compadd -- $("$words[1]" completion zsh -- "${(@)words[2,CURRENT]}") || _files }
if [[ $funcstack[1] == _larch ]]; then _larch; else compdef _larch larch; fi`,
	"fish": `function __larch
    set -l words (commandline -opc) (commandline -ct)
    $words[1] completion fish -- $words[2..] | string match -r '.+'; or __fish_complete_path $words[-1]
end
complete -c larch -f -a '(__larch)'`,
}

func (c *completionCmd) Run(k *kong.Context) error {
	if len(c.Words) == 0 {
		fmt.Fprintln(stdout, completionScripts[c.Shell])
	} else {
		fmt.Fprintln(stdout, strings.Join(complete(k.Model.Node, c.Words), "\n"))
	}
	return nil
}

// complete returns what the last of some words may be the beginning of.
func complete(at *kong.Node, words []string) (choices []string) {
	last, previous := words[len(words)-1], ""
	for _, word := range words[:len(words)-1] {
		if i := slices.IndexFunc(at.Children, func(n *kong.Node) bool { return n.Name == word }); i >= 0 {
			at = at.Children[i]
		}
		previous = word
	}
	flags := slices.Concat(at.AllFlags(true)...)
	switch i := slices.IndexFunc(flags, func(f *kong.Flag) bool { return previous == "--"+f.Name && !f.IsBool() }); {
	case i >= 0:
		choices = flags[i].EnumSlice()
	case strings.HasPrefix(last, "-"):
		for _, f := range flags {
			choices = append(choices, "--"+f.Name)
		}
	case len(at.Positional) > 0:
		choices = at.Positional[0].EnumSlice()
	default:
		for _, verb := range at.Children {
			choices = append(choices, verb.Name)
		}
	}
	return slices.DeleteFunc(choices, func(choice string) bool { return choice == "" || !strings.HasPrefix(choice, last) })
}
