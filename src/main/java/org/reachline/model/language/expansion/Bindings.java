package org.reachline.model.language.expansion;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.Excerpts;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.syntax.Arithmetic;
import org.reachline.model.language.syntax.Expression;
import org.reachline.model.language.syntax.Index;
import org.reachline.model.language.syntax.LooseTail;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Numeral;
import org.reachline.model.language.syntax.Operand;
import org.reachline.model.language.syntax.Reference;
import org.reachline.model.language.syntax.Scope;
import org.reachline.model.language.text.UnitChecker;

/**
 * A site with the values of the loops around a piece of text.
 *
 * @param innermost the last variable, which leads to the others; null outside all loops
 */
record Bindings(Site site, @Nullable Variable innermost) implements Scope {
    private static final int LONGEST_SUMMARY = 200;

    /**
     * One loop variable.
     *
     * @param summary its value and those of the outer ones, for the message of a mistake
     * @param depth how many they are together. A name is looked up through all, so each loop holds that to a limit.
     */
    record Variable(String name, Index value, @Nullable Variable outer, String summary, int depth) {}

    static Bindings outermost(Site site) {
        return new Bindings(site, null);
    }

    /** Returns the same variables at another site. */
    Bindings at(Site other) {
        return new Bindings(other, innermost);
    }

    @Override
    public Location locate(Location written) {
        return innermost == null
                ? written
                : new Location(written.file(), written.line(), written.column(), innermost.summary());
    }

    @Override
    public Bindings with(String variable, Index value) {
        if (variable.equals(value.text())
                || variable(variable).filter(value::equals).isPresent()) {
            return this;
        }
        String summary = (innermost == null ? "" : innermost.summary() + ", ") + variable + " = " + value.text();
        return new Bindings(
                site, new Variable(variable, value, innermost, Excerpts.of(summary, LONGEST_SUMMARY), variables() + 1));
    }

    private int variables() {
        return innermost == null ? 0 : innermost.depth();
    }

    @Override
    public Optional<Index> variable(String name) {
        for (Variable variable = innermost; variable != null; variable = variable.outer()) {
            if (variable.name().equals(name)) {
                return Optional.of(variable.value());
            }
        }
        return Optional.empty();
    }

    @Override
    public Index index(Operand number) {
        Index index = number instanceof Reference name
                ? variable(name.text()).orElseGet(() -> site.valueOf(name.first()))
                : Index.of(number(number));
        if (dimension(number) == Numeral.Dimension.TIME) {
            throw new ModelException(number.location(), "this is a time, but an index is a plain number");
        }
        return index;
    }

    @Override
    public Numeral.Dimension dimension(Operand number) {
        return UnitChecker.dimension(
                number,
                name -> variable(name.text()).isPresent() || site.hasParameter(name)
                        ? Numeral.Dimension.COUNT
                        : site.constants.dimension(name));
    }

    @Override
    public List<Index> range(Operand first, Operand last, Location dots) {
        return site.model.ranges.valuesOf(first, last, this, dots);
    }

    @Override
    public void noteVariableInFormula(Name variable) {
        site.variablesInFormulas.putIfAbsent(variable.text(), variable);
    }

    @Override
    public void noteDropped(LooseTail part) {
        site.model.idleLines.noteDropped(part);
    }

    @Override
    public int number(Operand number) {
        return Arithmetic.evaluate(
                number, name -> variable(name.text()).map(Index::number).orElseGet(() -> site.numberOf(name)));
    }

    @Override
    public Optional<List<Index>> valuesOf(Name type) {
        return site.valuesOf(type);
    }

    @Override
    public Numeral time(String text, Location location) {
        return Numeral.ofTime(text, site.model.unit(), location);
    }

    @Override
    public Optional<Expression> condition(Name name, int depth) {
        return site.condition(name, depth);
    }

    @Override
    public Name module(Name module, List<Operand> arguments) {
        return site.model.modules.use(module, arguments, this);
    }

    @Override
    public List<Name> configurations(Name name) {
        return site.model.configurations.matching(name).stream()
                .map(configuration -> new Name(configuration, name.location()))
                .toList();
    }

    @Override
    public Reference member(Reference path) {
        List<Name> parts = path.parts();
        for (int first = 1; first < parts.size() - 1; first++) {
            if (site.model.dottedNames.containsEntry(
                    parts.get(first - 1).array(), parts.get(first).text())) {
                Reference rest = new Reference(parts.subList(first, parts.size()));
                return new Reference(
                        Stream.concat(parts.stream().limit(first), Stream.of(new Name(rest.text(), rest.location())))
                                .toList());
            }
        }
        return path;
    }

    @Override
    public void spend(long tokens, Location location) {
        Limit.NESTING.check(variables(), location);
        site.model.budget.spend(tokens, locate(location));
    }
}
