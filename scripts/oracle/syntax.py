"""Parses `.tnces` text into nested tuples, by the manual's grammar.

It takes valid models only, treats every word of the language as reserved, and does not know `remove` or `disconnect`.
A comparison has sums on its sides, also after `if` and `where`."""

from __future__ import annotations

import re
from typing import Callable

TOKEN = re.compile(r'#.*|"[^"]*"|\d\w*(?:\.\d\w*)*|\w+|<->|->|\.\.|[<>=!]=|\S')
RELATIONS = ("<", "<=", "==", "!=", ">=", ">")
PREFIXES = ("not", "EX", "AX", "EF", "AF", "EG", "AG")
AFTER_ARCS = {
    *"-> when on } input output place transition anytime instance connect invariant property".split(),
    *"fair rare condition allow for if".split(),
}


class Parser:
    def __init__(self, text: str) -> None:
        self.words = [word for word in TOKEN.findall(text) if word[0] != "#"] + ["", ""]
        self.at = 0
        # The words of the module at hand that decide what it declares, and those in each argument of its instances.
        self.deciding: set[str] = set()
        self.passed: list[tuple[str, int, set[str]]] = []

    def peek(self, ahead: int = 0) -> str:
        return self.words[self.at + ahead]

    def take(self, *wanted: str) -> str:
        word = self.peek()
        if not word or wanted and word not in wanted:
            raise SyntaxError(f"expected {wanted} at: {' '.join(self.words[self.at : self.at + 8])}")
        self.at += 1
        return word

    def accept(self, word: str) -> bool:
        return self.peek() == word and bool(self.take())

    def after(self, word: str, item: Callable) -> object:
        return item() if self.accept(word) else None

    def before(self, item: Callable, word: str) -> object:
        found = item()
        self.take(word)
        return found

    def several(self, item: Callable, separator: str = ",") -> list:
        items = [item()]
        while self.accept(separator):
            items.append(item())
        return items

    def in_parentheses(self, item: Callable) -> list:
        return self.before(lambda: self.several(item), ")") if self.accept("(") else []

    def chain(self, operators: tuple[str, ...], item: Callable) -> tuple:
        left = item()
        while self.peek() in operators:
            left = self.take(), left, item()
        return left

    def decisive(self, item: Callable) -> object:
        start, found = self.at, item()
        self.deciding.update(self.words[start : self.at])
        return found

    def at_interval(self) -> bool:
        """Tells whether the bracket that opens here has a comma of its own."""
        depth, ahead = 1, 1
        while depth and (depth, self.peek(ahead)) != (1, ","):
            depth += (self.peek(ahead) == "[") - (self.peek(ahead) == "]")
            ahead += 1
        return depth > 0

    # Numbers, names and loops

    def number(self) -> tuple:
        return self.chain(("+", "-"), lambda: self.chain(("*", "mod"), self.factor))

    def factor(self) -> tuple:
        if self.accept("("):
            return "+", self.before(self.number, ")"), ("literal", "0")
        return ("literal", self.take()) if self.peek()[0].isdigit() else self.name()

    def name(self, on_arc: bool = False) -> tuple:
        word, indices = self.take(), []
        while self.peek() == "[" and not (on_arc and self.at_interval()):
            self.take()
            indices += self.before(lambda: self.several(lambda: self.decisive(self.number)), "]")
        return "name", word, indices

    def path(self) -> list:
        return self.several(self.name, ".")

    def range(self) -> tuple:
        variable = self.before(self.take, "in") if self.peek(1) == "in" else None
        return variable, self.number(), self.after("..", self.number)

    def loop(self) -> tuple:
        return self.decisive(lambda: (self.several(self.range), self.after("where", self.formula)))

    def declared(self) -> tuple:
        return self.take(), self.after("[", lambda: self.before(self.loop, "]"))

    def repeated(self, words: tuple[str, ...], item: Callable) -> tuple:
        """Reads an item, which may follow a word such as `any` and its loop."""
        if self.peek() in words:
            return self.take(), self.before(self.loop, ":"), item()
        return None, None, item()

    # Formulas, guards and tests of numbers

    def formula(self) -> tuple:
        left = self.chain(("or",), lambda: self.chain(("and",), self.unary))
        return ("implies", left, self.formula()) if self.accept("implies") else left

    def unary(self) -> tuple:
        if self.peek() in PREFIXES:
            return self.take(), self.unary()
        if self.peek() in ("all", "any"):
            return self.repeated(("all", "any"), self.formula)
        if self.peek() in ("E", "A"):
            kind = self.before(self.take, "[") + "U"
            return kind, self.before(self.formula, "U"), self.before(self.formula, "]")
        if self.accept("("):
            return "(", self.before(self.formula, ")")
        if self.accept("in"):
            return "in", self.name()
        if self.accept("deadlock"):
            return ("deadlock",)
        left = self.sum()
        return ("compare", left, self.take(), self.sum()) if self.peek() in RELATIONS else ("path", left[0][2])

    def sum(self) -> list:
        return self.several(lambda: self.repeated(("sum",), self.term), "+")

    def term(self) -> list:
        return [self.factor()] if self.peek()[0].isdigit() else self.path()

    # Declarations

    def arc(self) -> tuple:
        *weight, place = self.several(lambda: self.name(True) if self.peek()[0].isalpha() else self.factor(), "*")
        if not self.accept("["):
            return place, weight, None, None
        earliest = self.before(self.number, ",")
        return place, weight, earliest, self.before(lambda: None if self.accept("inf") else self.number(), "]")

    def arcs(self) -> list:
        return [] if self.peek() in AFTER_ARCS else self.several(lambda: self.repeated(("sum",), self.arc), "+")

    def transition(self, anytime: bool) -> tuple:
        name = self.before(self.declared, ":")
        takes, puts, guard = self.before(self.arcs, "->"), self.arcs(), self.after("when", self.formula)
        events, needs_all = [], False
        while self.peek() in (("and", "or") if events else ("on",)):
            needs_all |= self.take() == "and" or self.peek() == "all"
            events.append(self.repeated(("all", "any"), self.name))
        return "transition", name, takes, puts, guard, events, needs_all, anytime

    def assignment(self) -> tuple:
        return self.before(self.declared, "="), self.number()

    def claim(self) -> tuple:
        if self.accept("live"):
            return ("live", self.path()), None, None, None, None
        first, response = self.formula(), self.after("leads", lambda: self.take("to") and self.formula())
        bounds = self.after("after", self.number), self.after("within", self.number)
        return first, response, *bounds, self.after("unless", self.formula)

    def switch(self, urgent: bool) -> tuple:
        def side() -> list:
            return self.several(lambda: (self.accept("any"), self.name()))

        name, source, arrow, target = self.before(self.declared, ":"), side(), self.take("->", "<->"), side()
        guard = self.after("when", self.formula)
        keep = self.after("keep", lambda: "all" if self.accept("all") else self.several(self.declared))
        by_clock = bool(self.after("restarting", lambda: self.take("changed") and self.take("clocks")))
        return "switch", name, source, arrow == "<->", target, guard, keep, by_clock, urgent

    def block(self) -> list:
        self.take("{")
        lines = []
        while not self.accept("}"):
            lines.append(self.line())
        return lines

    def port(self, word: str) -> tuple:
        required, kind = self.accept("required"), self.take("event", "condition")
        if word == "input":
            return word, kind, required, self.several(self.declared)
        name = self.before(self.declared, "=")
        if kind == "event":
            return "event", name, self.several(lambda: self.repeated(("any",), self.path), "or")
        return "signal", name, self.formula()

    def type(self, word: str) -> tuple:
        name = self.before(self.take, "=")
        if word == "type" and (self.peek()[0].isdigit() or self.peek(1) in ("..", "+", "-", "*")):
            return "subrange", name, self.range()
        return word, name, self.several(lambda: (self.declared(), self.in_parentheses(self.assignment)))

    def module(self) -> tuple:
        self.deciding, self.passed = set(), []
        return "module", self.take(), self.in_parentheses(self.take), self.block(), {*self.deciding}, [*self.passed]

    def instance(self) -> tuple:
        name, module = self.before(self.declared, ":"), self.take()
        spans = self.in_parentheses(lambda: (self.at, self.number(), self.at))
        self.passed += [(module, number, set(self.words[a:b])) for number, (a, _, b) in enumerate(spans)]
        return "instance", name, module, [argument for _, argument, _ in spans]

    def allow(self) -> tuple:
        what = self.path()
        if self.accept("for"):
            return "idle", self.several(self.declared)
        return "allow", what, self.after("in", self.name)

    def line(self) -> tuple:
        word = self.take()
        readers = {
            "for": lambda: (word, self.loop(), self.block()),
            "if": lambda: (word, self.decisive(self.formula), self.block(), self.after("else", self.block) or []),
            "module": self.module,
            "configuration": lambda: (word, self.declared(), self.after("extends", self.name), self.block()),
            "switch": lambda: self.switch(False),
            "urgent": lambda: self.take("switch") and self.switch(True),
            "transition": lambda: self.transition(False),
            "anytime": lambda: self.take("transition") and self.transition(True),
            "constant": lambda: (word, [self.assignment()]),
            "set": lambda: (word, self.several(self.assignment)),
            "place": lambda: (word, self.several(lambda: (self.declared(), self.after("=", self.number)))),
            "instance": self.instance,
            "connect": lambda: (word, self.before(self.path, "->"), self.several(self.path)),
            "condition": lambda: (word, self.before(self.declared, "="), self.formula()),
            "invariant": lambda: (word, self.before(self.declared, ":"), self.formula()),
            "property": lambda: (word, self.before(self.declared, ":"), self.claim()),
            "initial": lambda: (word, self.name()),
            "allow": self.allow,
            **dict.fromkeys(("input", "output"), lambda: self.port(word)),
            **dict.fromkeys(("type", "mode"), lambda: self.type(word)),
            **dict.fromkeys(("fair", "rare"), lambda: (word, self.path())),
            **dict.fromkeys(("import", "unit", "firing", "timing", "deny"), lambda: (word, self.take())),
        }
        return readers[word]()


def parse(text: str) -> list[tuple]:
    return Parser("{\n" + text + "\n}").block()
