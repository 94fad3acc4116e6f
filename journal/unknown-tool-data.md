# Tool data in PNML that the reader does not know

**Problem.** The reader refused a net whose tool data had one of a list of dangerous words, and took all else for layout. Each round of testing found another word or
another place for one, and `<gewicht>2</gewicht>` on an arc still passed. The growing search also began to refuse standard nets: a tool's own `<place>` with an
`<initialMarking>` inside `<toolspecific>` was taken for a setting of the net.

| Option | Why not, or why |
|---|---|
| More words | Never complete |
| Refuse all unknown data | The standard tells readers to ignore it, and the counts and findings are mostly right |
| **List the harmless data; anything else makes a pass undecided** | Chosen. The result keeps its counts and findings, names the tool and its words, and `--ignore-tool-data` accepts them. |

The list is by tool, from the contest's nets and the editors' samples, and for WoPeD from files in public repositories too. Attributes of nodes are listed likewise, since
`gewicht="2"` hides as much as the element does. One watcher under the XML cursor sees every element, so no path of the reader can skip data unseen. That was how the
search for words had missed some.

The search for words stays, since a refusal that names the cause is better than a doubt. Inside a node that a tool declares itself, a known word is refused only if that
node names one of the net's. Tool data can come before the nodes, so this is decided at the end of the file.
