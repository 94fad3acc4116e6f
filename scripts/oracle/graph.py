"""Lists the state graph of a model, state by state."""

from __future__ import annotations

from typing import NamedTuple

from .model import Model, Switch
from .net import Net, State, Step

STATE_LIMIT = 400


class TooLarge(Exception):
    pass


class Edge(NamedTuple):
    source: int
    target: int
    # Each moment at which it may be taken: one for a step, and one or more for a switch.
    waits: tuple[int, ...]
    step: Step = Step()
    switch: Switch | None = None


class Graph:
    """States are known by their number, and the initial one has 0."""

    def __init__(self, model: Model) -> None:
        self.model = model
        self.nets = {name: Net(model, name) for name in model.configurations}
        self.states: list[State] = []
        self.numbers: dict[State, int] = {}
        self.edges: list[list[Edge]] = []
        self.kept_places: dict[int, dict[str, bool]] = {}
        self.at_rest: set[int] = set()
        self.urgent: set[int] = set()
        # The states in which time can pass, or all clocks have stopped.
        self.unhurried: set[int] = set()
        first = next(iter(self.nets.values()))
        self.number(State(first.name, tuple(first.declared.values()), (0,) * len(first.declared)))
        while len(self.edges) < len(self.states):
            self.edges.append(self.expand(len(self.edges)))

    def net(self, number: int) -> Net:
        return self.nets[self.states[number].configuration]

    def number(self, state: State) -> int:
        if state not in self.numbers:
            if len(self.states) == STATE_LIMIT:
                raise TooLarge
            self.numbers[state] = len(self.states)
            self.states.append(state)
        return self.numbers[state]

    def expand(self, source: int) -> list[Edge]:
        net, moments = self.net(source), [self.states[source]]
        switches = [rule for rule in self.model.switches if rule.source == net.name]
        switches = [rule for rule in switches if net.holds(rule.when, moments[0])]
        if any(rule.urgent for rule in switches):
            self.urgent.add(source)
        while source not in self.urgent and not any(net.is_due(path, moments[-1]) for path in net.spontaneous):
            if net.tick(moments[-1]) == moments[-1]:
                self.at_rest.add(source)
                break
            moments.append(net.tick(moments[-1]))
        if len(moments) > 1 or net.tick(moments[0]) == moments[0]:
            self.unhurried.add(source)
        edges = []
        for wait, state in enumerate(moments):
            for step in sorted(net.steps(state), key=sorted):
                edges.append(Edge(source, self.number(net.fire(step, state)), (wait,), step))
        for rule in switches:
            targets = [self.number(self.enter(rule, state)) for state in moments]
            for target in dict.fromkeys(targets):
                waits = tuple(wait for wait, reached in enumerate(targets) if reached == target)
                edges.append(Edge(source, target, waits, switch=rule))
        return edges

    def kept(self, rule: Switch) -> dict[str, bool]:
        """Returns the places that a switch keeps, each with whether it keeps the clock too."""
        if id(rule) not in self.kept_places:
            self.kept_places[id(rule)] = self.find_kept(rule)
        return self.kept_places[id(rule)]

    def find_kept(self, rule: Switch) -> dict[str, bool]:
        source, target = self.nets[rule.source], self.nets[rule.target]
        names = self.keepable(rule) if rule.keep_all else rule.keep
        return {
            place: source.intervals(place) == target.intervals(place) if rule.by_clock else self.is_alike(rule, name)
            for name in names
            for place in source.declared
            if place.startswith(name + ".")
        }

    def namesakes(self, rule: Switch) -> list[str]:
        """Returns the instances that have the same module on both sides of a switch."""
        old, new = self.nets[rule.source].top.instances, self.nets[rule.target].top.instances
        return [name for name, part in old.items() if name in new and part.has_module_of(new[name])]

    def keepable(self, rule: Switch) -> list[str]:
        """Returns the instances that a switch would keep with `keep all`."""
        old, new = self.nets[rule.source], self.nets[rule.target]
        return [
            name
            for name in self.namesakes(rule)
            if (old.untimed(name) == new.untimed(name) if rule.by_clock else self.is_alike(rule, name))
        ]

    def is_alike(self, rule: Switch, name: str) -> bool:
        old, new = self.nets[rule.source], self.nets[rule.target]
        first, second = old.top.instances[name], new.top.instances[name]
        places = [place for place in old.declared if place.startswith(name + ".")]
        return (
            (first.delay, first.arguments) == (second.delay, second.arguments)
            and old.untimed(name) == new.untimed(name)
            and all(old.intervals(place) == new.intervals(place) for place in places)
        )

    def enter(self, rule: Switch, state: State) -> State:
        index, target, kept = self.nets[rule.source].index, self.nets[rule.target], self.kept(rule)
        tokens = [state.tokens[index[place]] if place in kept else count for place, count in target.declared.items()]
        clocks = [state.clocks[index[place]] if kept.get(place) else 0 for place in target.declared]
        return State(rule.target, tuple(tokens), tuple(clocks))
