"""Plain searches over lists of edges."""

from __future__ import annotations

from collections import defaultdict
from typing import Iterable, Iterator

from .graph import Edge, Graph


def reached(starts: Iterable[int], arrows: Iterable[tuple[int, int]]) -> set[int]:
    targets = defaultdict(list)
    for source, target in arrows:
        targets[source].append(target)
    seen = set(starts)
    todo = list(seen)
    while todo:
        new = set(targets[todo.pop()]) - seen
        seen |= new
        todo += new
    return seen


def after(starts: Iterable[int], edges: list[Edge]) -> set[int]:
    return reached(starts, ((edge.source, edge.target) for edge in edges))


def before(goals: Iterable[int], edges: list[Edge]) -> set[int]:
    return reached(goals, ((edge.target, edge.source) for edge in edges))


def loops(edges: list[Edge]) -> Iterator[list[Edge]]:
    """Yields the inner edges of each strongly connected part that has any."""
    todo = [edges]
    while todo:
        edges = todo.pop()
        if not edges:
            continue
        pivot = [edges[len(edges) // 2].source]
        later, earlier = after(pivot, edges), before(pivot, edges)
        # A loop lies wholly in one of the four regions that these two sets make.
        regions = defaultdict(list)
        for edge in edges:
            region = edge.source in later, edge.source in earlier
            if region == (edge.target in later, edge.target in earlier):
                regions[region].append(edge)
        if (True, True) in regions:
            yield regions.pop((True, True))
        todo += regions.values()


def marked(graph: Graph, kind: str, edge: Edge) -> set[str]:
    """Returns the transitions of an edge that are `fair`, or those that are `rare`."""
    return {path for path in edge.step if (kind, path) in graph.net(edge.source).fairness}


def owed(graph: Graph, state: int) -> set[str]:
    """Returns the `fair` transitions that can fire in a state."""
    return {path for edge in graph.edges[state] for path in marked(graph, "fair", edge)}


def fair_loops(graph: Graph, edges: list[Edge]) -> Iterator[list[Edge]]:
    """Yields the largest sets of these edges that a fair path can take, each of them again and again."""
    for loop in loops([edge for edge in edges if not marked(graph, "rare", edge)]):
        fired = {path for edge in loop for path in marked(graph, "fair", edge)}
        unfair = {state for state in {edge.source for edge in loop} if owed(graph, state) - fired}
        if unfair:
            yield from fair_loops(graph, [edge for edge in loop if edge.source not in unfair])
        else:
            yield loop
