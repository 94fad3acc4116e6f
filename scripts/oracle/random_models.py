"""Draws small models. Their stations mostly go round and round, since a line that soon stops decides nothing."""

from __future__ import annotations

from random import Random

from .graph import Graph, TooLarge
from .model import Arc, Block, Formula, Instance, Model, Switch, Transition, paths
from .random_formulas import Vocabulary

EVENTS = ["go", "stop"]


class Draw:
    def __init__(self, random: Random) -> None:
        self.random = random
        self.model = Model(concurrent=self.chance(0.15), earliest=self.chance(0.1))
        # Each model leaves some features out, since the product takes other ways through a model without them.
        self.timed, self.fair, self.required = self.chance(0.9), self.chance(0.65), self.chance(0.4)
        self.local = self.chance(0.75)
        self.anytime_windows = self.chance(0.15)
        self.with_cell = self.chance(0.6 if self.required else 0.15)
        self.tangle = self.random.choice([0, 0.1, 0.3])
        for name in ("M0", "M1", "M2")[: self.random.randint(1 + self.with_cell, 3)]:
            self.model.modules[name] = self.with_requirements(self.station())
        if self.with_cell:
            self.model.modules["Cell"] = self.with_requirements(self.cell())
        for number in range(self.random.choice([1, 2, 2, 2, 3, 3, 4])):
            self.model.configurations[f"C{number}"] = self.configuration()
        self.add_switches()
        self.add_top_level()

    def chance(self, probability: float) -> bool:
        return self.random.random() < probability

    def vocabulary(self, block: Block) -> Vocabulary:
        return Vocabulary(self.random, self.model, [block])

    def guard(self, places: list[str], signals: list[str], depth: int = 2) -> Formula:
        if depth and self.chance(0.6):
            kind = self.random.choice(["not", "and", "or", "or"])
            return kind, *(self.guard(places, signals, depth - 1) for _ in range(1 if kind == "not" else 2))
        if places and self.chance(0.25):
            return "compare", (self.random.choice(places),), self.random.choice([">=", "<"]), self.random.randint(1, 2)
        return "name", self.random.choice(signals if signals and self.chance(0.5) else places or signals)

    def take(self, place: str) -> Arc:
        if not self.timed or self.chance(0.2):
            return Arc(place)
        earliest = self.random.choice([0, 1, 1, 2, 2, 3])
        latest = earliest + self.random.randint(0, 2) if self.chance(0.4) else None
        return Arc(place, 1, earliest, latest, self.chance(0.2))

    def ports(self, probability: float) -> Block:
        required = [name for name in EVENTS if self.required and self.chance(probability)]
        return Block(event_inputs=EVENTS[:], required=required, condition_inputs=["free"])

    def station(self) -> Block:
        """Draws a ring of places with some side steps. Of its outputs, `ready` reads no input."""
        random, block = self.random, self.ports(0 if self.with_cell else 0.4)
        places = [f"p{number}" for number in range(2 if self.with_cell else random.randint(2, 4))]
        block.places = {**dict.fromkeys(places, 0), "p0": 2 if self.chance(0.12) else 1}
        ring = list(zip(places, places[1:] + places[:1]))
        for number, (source, target) in enumerate(
            ring + [random.choices(places, k=2) for _ in range(random.randint(0, 2 + self.fair))]
        ):
            side_step = number >= len(ring)
            rule = Transition(f"t{number}", [self.take(source)], [Arc(target)])
            rival = block.transitions[places.index(source)] if side_step else None
            if rival and self.chance(0.6):
                rule.takes = [Arc(**vars(rival.takes[0]))]
            if self.chance(self.tangle + 0.25 * side_step):
                rule.on = random.sample(EVENTS + [other.name for other in block.transitions[:1]], random.randint(1, 2))
                rule.on_all = self.chance(0.2)
                rule.takes = rule.takes if self.chance(0.3) else [Arc(source)]
            else:
                rule.anytime = self.chance(0.35 if side_step else 0.05 + 0.12 * self.fair)
            if rule.anytime and not self.anytime_windows:
                rule.takes[0].latest = None
            if self.chance(self.tangle + 0.15 * side_step):
                rule.guard = self.guard(places, ["free"])
            if block.places["p0"] == 2 and side_step and self.chance(0.4):
                rule.takes[0].weight = rule.puts[0].weight = 2
            block.transitions.append(rule)
            if self.fair and rival and self.chance(0.7):
                block.fairness.append(random.choice([("rare", rule.name), ("fair", rival.name), ("fair", rule.name)]))
            elif self.fair and rule.anytime and self.chance(0.7):
                block.fairness.append(("fair", rule.name))
        if self.chance(0.5 if self.required else 0.1):
            # A step without arcs, which only listens.
            block.transitions.append(Transition("hear", [], [], on=random.sample(EVENTS, random.choice([1, 2, 2]))))
        senders = [rule.name for rule in block.transitions] + EVENTS[:1]
        block.event_outputs = {"sent": random.sample(senders, random.randint(1, 2))}
        block.condition_outputs = {"ready": self.guard(places, []), "clear": self.guard(places, ["free"])}
        if self.fair and self.chance(0.3):
            block.fairness += [("fair", rule.name) for rule in block.transitions if self.chance(0.7)]
        block.fairness = sorted(set(block.fairness))
        return block

    def cell(self) -> Block:
        random, block = self.random, self.ports(0.7)
        block.instances = {name: self.instance() for name in random.choice(["x", "xy", "xy"])}
        block.connections = self.wires(list(block.instances))
        for name in block.instances:
            block.connections += [(port, f"{name}.{random.choice(EVENTS)}") for port in EVENTS if self.chance(0.8)]
            if all(target != f"{name}.free" for _, target in block.connections):
                block.connections.append(("free", f"{name}.free"))
        block.event_outputs = {"sent": [random.choice(list(block.instances)) + ".sent"]}
        ready, clear = ([f"{name}.{port}" for name in block.instances] for port in ("ready", "clear"))
        block.condition_outputs = {"ready": self.guard([], ready, 1), "clear": self.guard([], clear + ["free"], 1)}
        return block

    def with_requirements(self, block: Block) -> Block:
        words = self.vocabulary(block)
        block.properties = words.claims("own", 5) if self.local and self.chance(0.8) else []
        block.invariants = {"safe": ("implies", words.test(), words.test())} if self.chance(0.3) else {}
        return block

    def instance(self) -> Instance:
        modules = list(self.model.modules)
        return Instance(self.random.choice(modules + modules[-1:]), self.random.randint(0, 1))

    def wires(self, names: list[str]) -> list[tuple[str, str]]:
        """Only `ready` may lead backwards, so that no signal is defined through itself."""
        wires = []
        for number, name in enumerate(names):
            earlier = names[:number]
            wires += [(f"{other}.sent", f"{name}.{port}") for other in earlier for port in EVENTS if self.chance(0.5)]
            signals = [f"{other}.clear" for other in earlier] + [f"{other}.ready" for other in names]
            wires += [(self.random.choice(signals), f"{name}.free")] * self.chance(0.7)
        return wires

    def configuration(self) -> Block:
        """Draws the first configuration, or a variation of an earlier one."""
        random, block, old = self.random, Block(), Block()
        if self.model.configurations:
            base = random.choice(list(self.model.configurations))
            old = self.model.configuration(base)
            block.extends = base if self.chance(0.4) else None
        if block.extends:
            changed = [(name, part) for name, part in old.instances.items() if self.chance(0.3)]
            block.instances = {name: Instance(part.module, 1 - part.delay) for name, part in changed}
            block.removed_properties = [claim.name for claim in old.properties if self.chance(0.2)]
            words = self.vocabulary(old)
        else:
            names = [name for name in "abc" if self.chance(0.85 if name in old.instances else 0.45)] or ["a"]
            block.instances = {
                n: old.instances[n] if n in old.instances and self.chance(0.85) else self.instance() for n in names
            }
            if self.with_cell and self.required and not old.instances:
                # A cell behind a sender, so that one event has several receivers.
                names, block.instances = ["a", "b"], {"a": Instance("M0", 0), "b": Instance("Cell", 0)}
            block.connections = self.wires(names)
            words = self.vocabulary(block)
        claims = {claim.name: claim for claim in words.claims("mode", 5)} if self.local and self.chance(0.8) else {}
        if self.local and "a.t0" in words.names() and self.chance(0.5):
            # It reads a single instance, so its waits often carry over.
            home = "and", ("name", "a.p0"), ("not", ("name", "a.p1"))
            claims["turn"] = words.with_bounds("turn", ("name", "a.t0"), home)
        for claim in old.properties:
            if claim.response and paths(claim.first) | paths(claim.response) <= words.names() and self.chance(0.9):
                response = mirrored(claim.response) if self.chance(0.7) else words.side()
                claims[claim.name] = words.with_bounds(claim.name, claim.first, response)
        block.properties = [claim for claim in claims.values() if claim.name not in block.removed_properties]
        block.invariants = {"sound": words.test(2)} if self.chance(0.3) else {}
        return block

    def add_switches(self) -> None:
        random, names = self.random, list(self.model.configurations)
        pairs = [(random.choice(names[:number]), names[number]) for number in range(1, len(names))]
        pairs += [(name, name) for name in names if self.chance(0.15)]
        keeping = random.choice([0, 0.6, 0.9, 1])
        for source, target in pairs + [random.choices(names, k=2) for _ in range(random.randint(0, len(names)))]:
            old, new = self.model.configuration(source), self.model.configuration(target)
            when = self.vocabulary(old).test() if self.chance(0.8) else None
            rule = Switch(source, target, when, urgent=self.chance(0.25 if when else 0.05))
            modules = {name: part.module for name, part in new.instances.items()}
            shared = [name for name, part in old.instances.items() if modules.get(name) == part.module]
            if self.chance(keeping):
                rule.keep_all = self.chance(0.4) and any(old.instances[name] == new.instances[name] for name in shared)
                rule.keep = [name for name in shared if not rule.keep_all and self.chance(0.75)]
            self.model.switches.append(rule)

    def add_top_level(self) -> None:
        model = self.model
        blocks = {name: model.configuration(name) for name in model.configurations}
        words = Vocabulary(self.random, model, list(blocks.values()), top_level=True)
        if not self.local or self.chance(0.5):
            model.properties = words.claims("top", self.random.choice([1, 5, 12]))
        if self.fair and self.chance(0.5):
            model.fairness = words.fairness(3)
        for name, block in blocks.items():
            local = [prefix + claim.name for prefix, part, _ in model.walk(block) for claim in part.properties]
            model.allowed += [(claim, name) for claim in local if self.chance(0.08)]
            model.allowed += [("no_event_lost", name)] * (self.required and self.chance(0.1))


def mirrored(formula: Formula) -> Formula:
    return (formula[0], formula[2], formula[1]) if formula[0] in ("and", "or") else formula


def draw(seed: int, kind: type[Draw] = Draw) -> Model:
    """Draws until a model is small enough to list. Most of those that are tiny, or have a deadlock, are passed over."""
    random = Random(seed)
    while True:
        try:
            model = kind(random).model
            graph = Graph(model)
        except TooLarge:
            continue
        if (len(graph.states) >= 10 and all(graph.edges)) or random.random() < 0.15:
            return model
