"""Draws the text of small models that use units, arrays, loops, named conditions, modes, `set`, `unless` and the library."""

from __future__ import annotations

from random import Random

from . import reader
from .graph import Graph, TooLarge
from .model import Model

UNITS = {"": 0, "ms": 1, "10ms": 10, "0.25s": 250, "1min": 60_000}
# Each with its arguments, of which {} is a time, and the input that a station's condition drives.
LIBRARY = {
    "OnDelay({})": "run",
    "OffDelay({})": "run",
    "Pulse({})": "run",
    "InputFilter({}, 0)": "raw",
    "Edge": "signal",
}
IN_SERVICE = "k in Cells where k != OUT"


class TextDraw:
    def __init__(self, random: Random) -> None:
        self.random = random
        self.unit = self.pick(*UNITS)
        self.has_outage, self.has_air = self.chance(0.4), self.chance(0.6)
        self.library = self.pick(*LIBRARY) if self.chance(0.2) else None
        self.text = "\n".join([*self.head(), *self.cell(), *self.line(), *self.switches(), *self.top_level()]) + "\n"

    def chance(self, probability: float) -> bool:
        return self.random.random() < probability

    def pick(self, *choices: object) -> object:
        return self.random.choice(choices)

    def maybe(self, probability: float, text: str) -> str:
        return text if self.chance(probability) else ""

    def time(self, least: int, most: int) -> str:
        units = self.random.randint(least, most)
        millis = units * UNITS[self.unit]
        if not self.unit or (units == 0 and self.chance(0.5)):
            return str(units)
        return self.pick(f"{millis}ms", f"{millis / 1000:.3f}s", f"{millis // 1000}s{millis % 1000 * 1000}us")

    def head(self) -> list[str]:
        air = f"mode Air = Full, Low({self.pick('LAG = ' + self.time(1, 2), 'LAG = ' + self.time(1, 1), 'CAP = 1')})"
        return [
            f"unit {self.unit}" * bool(self.unit),
            "import standard" * bool(self.library),
            self.maybe(0.1, "firing concurrent"),
            f"constant N = {self.pick(1, 2, 2)}  constant OUT = 0  constant CAP = 0  constant LAG = 0",
            f"constant BAKE = {self.time(1, 2)}  constant STROKE = LAG + {self.time(1, 1)}",
            "type Cells = 1..N  type Colour = Red, Green",
            f"constant WAIT[k in Cells] = (k mod 2) * {self.time(1, 1)} + {self.time(0, 1)}",
            f"constant DRY[Red] = {self.time(1, 1)}  constant DRY[Green] = {self.time(1, 2)}",
            f"mode Recipe = Quick, Slow(BAKE = {self.time(1, 3)}){self.maybe(0.3, ', Plain')}",
            air * self.has_air,
            "mode Outage = AllIn, Out[k in 2..N](OUT = k)" * self.has_outage,
        ]

    def interval(self, *more: str) -> str:
        earliest = self.pick("BAKE", "STROKE", "delay", self.time(1, 2), *more)
        return f"[{earliest}, {self.pick('inf', 'inf', f'{earliest} + {self.time(0, 2)}')}]"

    def formula(self, atoms: list[str], loops: list[tuple[str, list[str]]], depth: int = 2) -> str:
        """Each loop comes with the atoms that use its variable."""
        draw = self.random.random() if depth else 1
        if draw < 0.3 and loops:
            (head, inner), *others = self.random.sample(loops, len(loops))
            return f"({self.pick('all', 'any')} {head} : {self.formula(inner * 3 + atoms, others, depth - 1)})"
        if draw < 0.55:
            left, right = (self.formula(atoms, loops, depth - 1) for _ in range(2))
            return f"({left} {self.pick('and', 'or', 'or')} {right})"
        return self.maybe(0.3, "not ") + self.pick(*atoms)

    def claim(self, steps: list[str], atoms: list[str], loops: list, bounds: list[str]) -> str:
        def state() -> str:
            return self.formula(atoms, loops, 1)

        if self.chance(0.25):
            return f"{self.pick('AG EF', 'AG AF', 'EF', 'AG')} ({state()})"
        first = self.pick(*steps) if self.chance(0.7) else state()
        response = first if first in steps and self.chance(0.4) else self.pick(*steps, *steps, state())
        within = self.maybe(0.5, f" within {self.pick(*bounds)} + {self.time(0, 6)}")
        return f"{first} leads to {response}{within}" + self.maybe(0.65, f" unless {state()}")

    def cell(self) -> list[str]:
        loops = [("i in 1..last", ["p[i]", "p[i - 1]"]), ("i in 2..last", ["p[i]"]), ("c in Colour", ["tint[c]"])]
        atoms, steps = ["p[0]", "p[last]", "away", "tint[Green]"], ["t[0]", "t[last]", "moved"]
        fault = [
            f"  {self.maybe(0.7, 'anytime ')}transition dye[c in Colour where c != Red or last > 1] : p[0] -> tint[c]",
            "  for c in Colour {",
            f"    {self.maybe(0.4, 'anytime ')}transition dry[c] : tint[c]{self.pick('[DRY[c], inf]', '[BAKE, inf]')} -> p[c + 0]",
            self.maybe(0.4, "    fair dry[c]"),
            "  }",
            self.maybe(0.5, "  allow never_fires for dry[Colour]"),
            self.maybe(0.3, "  rare dye[Green]"),
        ]
        return [
            "module Cell(delay, last) {",
            "  input condition free  input event go[1..2]",
            "  output event moved = any i in 0..last : t[i]  output event done = t[last]",
            f"  output condition ready = {self.pick('p[0]', 'not away', 'all i in 1..last : not p[i]')}",
            "  condition away = any i in 1..last : p[i]",
            "  place p[0] = 1, p[1..last], tint[Colour]",
            "  for i in 0..last {",
            f"    if i == {self.pick(0, 'last')} {{",
            f"      transition t[i] : p[i]{self.interval()} -> p[(i + 1) mod (last + 1)]"
            + self.maybe(0.4, f" when free or {self.formula(atoms, loops)}"),
            "    } else {",
            f"      transition t[i] : p[i]{self.interval('i * STROKE')} -> p[(i + 1) mod (last + 1)]",
            "    }",
            "  }",
            self.maybe(0.3, f"  transition push : p[0] -> p[1] on {self.pick('any', 'all')} j in 1..2 : go[j]"),
            self.maybe(0.1, "  transition jam : sum i in 1..last : p[i] -> p[0]"),
            *(fault if self.chance(0.35) else []),
            self.maybe(0.3, f"  invariant fits : sum i in 1..last : p[i] <= {self.pick('CAP', 1)}"),
            *(
                f"  property own{number} : {self.claim(steps, atoms, loops, ['BAKE', 'delay'])}"
                for number in range(self.random.randint(0, 3))
            ),
            "}",
        ]

    def vocabulary(self, *more: str) -> tuple[list[str], list[str], list]:
        atoms = ["cell[1].p[0]", "cell[1].p[1]", "cell[1].ready", "rests[1]", "all_rest", *more]
        loops = [(IN_SERVICE, ["cell[k].p[0]", "rests[k]", "cell[k].tint[Green]"])]
        return ["cell[1].t[0]", "cell[1].done", "cell[1].moved"], atoms, loops

    def line(self) -> list[str]:
        modes = ["Recipe", *["Air"] * self.has_air, *["Outage"] * self.has_outage]
        self.first = f"Line[{', '.join(['Quick', *['Full'] * self.has_air, *['AllIn'] * self.has_outage])}]"
        steps, atoms, loops = self.vocabulary()
        timer = [
            f"  instance timer : {(self.library or '').format(self.pick('BAKE', 'STROKE'))}",
            f"  connect cell[1].ready -> timer.{LIBRARY.get(self.library)}",
        ]
        where = self.maybe(0.3 * self.has_air, " where Recipe == Quick or not Air == Low")
        return [
            "condition rests[k in Cells] = cell[k].p[0] and not cell[k].tint[Red]",
            f"condition all_rest = all {IN_SERVICE} : rests[k]",
            f"configuration Line[{', '.join(modes)}{where}] {{",
            f"  instance cell[{IN_SERVICE}] : Cell({self.pick('WAIT[k]', 'WAIT[k] + LAG')}, {self.pick(1, 1, 2, 'k', 'CAP + 1')})",
            "  for k in 2..N where k != OUT {",
            self.maybe(0.7, "    connect cell[k - 1].done -> cell[k].go[1], cell[k].go[2]"),
            self.maybe(0.7, "    connect cell[k].ready -> cell[k - 1].free"),
            "  }",
            *(timer if self.library else []),
            self.maybe(0.4, f"  invariant few : sum {IN_SERVICE} : cell[k].p[1] < {self.pick(2, 'CAP + 1')}"),
            self.maybe(0.6, f"  property whole : {self.claim(steps, atoms, loops, ['BAKE', 'STROKE'])}"),
            self.maybe(
                0.4, f"  property turn[{IN_SERVICE}] : cell[k].done leads to cell[k].done unless cell[k].tint[Green]"
            ),
            "}",
        ]

    def switches(self) -> list[str]:
        sides = [self.pick("any Recipe -> any Recipe", "Quick <-> Slow", "Quick -> Slow", "any Recipe -> Slow")]
        sides += [self.pick("Full <-> Low", "Quick, Full -> Low", "Full -> Low, any Recipe")] * self.has_air
        sides += [self.pick("Slow -> Slow", f"Line -> {self.first}")] * self.chance(0.2)
        lines = []
        if self.chance(0.3):
            lines += [
                f"configuration Worn extends {self.first} {{ set LAG = {self.time(1, 2)} }}",
                f"initial {self.first}",
            ]
            sides.append(self.pick(f"{self.first} <-> Worn", "Slow -> Worn"))
        _, atoms, loops = self.vocabulary()
        for number, side in enumerate(sides):
            guard = self.maybe(0.7, f" when {self.formula(atoms, loops, 1)}")
            keep = self.pick(" keep all", " keep all", " keep cell[1]", "")
            by_clock = self.maybe(0.7 * bool(keep), " restarting changed clocks")
            lines.append(f"{self.maybe(0.1 * bool(guard), 'urgent ')}switch s{number} : {side}{guard}{keep}{by_clock}")
        outage = f"for k in 2..N {{ switch out[k] : AllIn <-> Out[k] when rests[1] keep all{self.maybe(0.5, ' restarting changed clocks')} }}"
        return lines + [outage] * self.has_outage

    def top_level(self) -> list[str]:
        words = self.vocabulary("in Slow", "in Quick", f"in {self.first}")
        claims = [
            f"property top{number} : {self.claim(*words, ['BAKE'])}" for number in range(self.random.randint(0, 3))
        ]
        return [
            *claims,
            self.maybe(0.2, "allow keep_all_loses_nothing in Slow"),
            self.maybe(0.2, "deny answers_itself"),
        ]


def draw(seed: int) -> tuple[str, dict[str, int], Model]:
    """Returns a text, the values for `--set`, and what the oracle reads. It draws until the model is valid and small."""
    random = Random(seed)
    settings = {"N": 2, "WAIT[2]": 1} if seed % 4 == 3 else {}
    while True:
        text = TextDraw(random).text
        model = reader.read(text, settings)
        try:
            graph = Graph(model)
        except TooLarge:
            continue
        nets = graph.nets
        if all(
            name in graph.namesakes(rule) and nets[rule.source].untimed(name) == nets[rule.target].untimed(name)
            for rule in model.switches
            for name in rule.keep
        ):
            return text, settings, model
