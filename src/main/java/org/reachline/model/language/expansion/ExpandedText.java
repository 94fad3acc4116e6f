package org.reachline.model.language.expansion;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.reachline.model.ClockUnit;
import org.reachline.model.Configuration;
import org.reachline.model.Property;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.LimitedTotal;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.PropertyParser;
import org.reachline.model.language.syntax.Statement;
import org.reachline.model.language.text.IdleLine;

/** One model's text, written out. Throws {@link ModelException} at the first mistake. Not thread-safe. */
public final class ExpandedText {
    final LimitedTotal budget = new LimitedTotal(Limit.EXPANSION);
    final InProgress inProgress = new InProgress();
    final IdleLines idleLines = new IdleLines();
    final Ranges ranges = new Ranges(idleLines);
    final Types types = new Types(this);
    final ConstantTable constants;
    final ModuleVariants modules = new ModuleVariants(this);
    final Configurations configurations = new Configurations(this);

    /** The named conditions of the top level, by their name without indices. */
    final ListMultimap<String, Statement.Condition> conditions = ArrayListMultimap.create();

    /** For each instance of a function block, the words with which its dotted names start. */
    final SetMultimap<String, String> dottedNames = HashMultimap.create();

    /** Where the top level's own lines are read. */
    final Site top;

    private final List<Statement> statements;
    private Statement.@Nullable Unit unit;

    /** Takes the statements of all files, and values that replace those of some constants. */
    public ExpandedText(List<Statement> statements, Map<String, Integer> values) {
        this.statements = statements;
        constants = new ConstantTable(this, values);
        top = Site.outsideModules(this, new ConstantCache(this, Map.of()));
        statements.forEach(this::declare);
    }

    private void declare(Statement statement) {
        switch (statement) {
            case Statement.Unit stated -> {
                if (unit != null && !unit.unit().equals(stated.unit())) {
                    throw stated.keyword()
                            .error("a model has one unit, and it is %s at %s"
                                    .formatted(unit.unit(), unit.keyword().location()));
                }
                unit = stated;
            }
            case Statement.Subrange range -> types.declare(range.name(), range);
            case Statement.Enumeration enumeration -> types.declare(enumeration.name(), enumeration);
            case Statement.Constant constant -> constants.declare(constant);
            case Statement.Condition condition ->
                conditions.put(condition.name().array().text(), condition);
            case Statement.ModuleType module -> modules.declare(module);
            case Statement.DottedNames names ->
                names.instances().forEach(instance -> dottedNames.putAll(instance, names.groups()));
            case Statement.ImportStandard _ -> modules.importStandard();
            case Statement.Import _,
                    Statement.Configuration _,
                    Statement.Switch _,
                    Statement.Block _,
                    Statement.Plain _ -> {}
        }
    }

    public @Nullable ClockUnit unit() {
        return unit == null ? null : unit.unit();
    }

    /** Returns the names of the constants, with each element of an array. */
    public Set<String> constantNames() {
        return constants.all().stream()
                .map(constant -> constant.constant().text())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Returns the constants, and the values of the enumerations as further ones. */
    public List<Declaration.Constant> constantDeclarations() {
        List<Declaration.Constant> declared = new ArrayList<>();
        constants.all().forEach(one -> declared.add(new Declaration.Constant(one.constant(), one.value())));
        declared.addAll(types.asConstants());
        return declared;
    }

    /** Returns all that the model declares. Call it once. */
    public List<Declaration> declarations() {
        List<Declaration> declarations = new ArrayList<>();
        if (unit != null) {
            declarations.add(new Declaration.Unit(unit.unit()));
        }
        declarations.addAll(constantDeclarations());
        top.checkConditions();
        List<Placed> lines = new ArrayList<>();
        unroll(statements, top.scope(), lines);
        for (Placed line : lines) {
            if (line.statement() instanceof Statement.Configuration configuration) {
                configurations.declare(configuration, line.scope());
            }
        }
        List<Declaration.Configuration> written = configurations.writeOut();
        declarations.addAll(modules.writeOut());
        declarations.addAll(written);
        configurations.checkSizesOfModules(modules.sizes());
        configurations.checkValuesAreUsed(constants.replaced());
        for (Placed line : lines) {
            if (line.statement() instanceof Statement.Switch change) {
                declarations.addAll(new SwitchEnds(this, change).writeOut(line.scope()));
            } else if (line.statement() instanceof Statement.Plain plain) {
                declarations.addAll(plain.declarations().in(line.scope()));
            }
        }
        if (declarations.stream().noneMatch(ExpandedText::namesInitial)) {
            configurations
                    .firstOfOnlyArray()
                    .ifPresent(first ->
                            declarations.add(new Declaration.Setting(new Name("initial", first.location()), first)));
        }
        return declarations;
    }

    /** Returns what the text says without any effect. The {@link #declarations} must have been made. */
    public List<IdleLine> idleLines() {
        return idleLines.all(types.modes(), configurations);
    }

    /** Reads a query as if it stood at the top level. The {@link #declarations} must have been made. */
    public Declaration.Property query(String text) {
        Limit.TEXT_BYTES.check(text.length(), Property.QUERY);
        return PropertyParser.query(new Name(Property.QUERY, Property.QUERY_LOCATION), text)
                .in(top.scope());
    }

    /** Reads a query about a net, whose places have bare names. */
    public static Declaration.Property queryAbout(Configuration net, String text) {
        ExpandedText empty = new ExpandedText(List.of(), Map.of());
        Declaration.Property query = empty.query(text);
        net.places().forEach(place -> empty.top.rejectVariableNamed(place.name()));
        return query;
    }

    /** A statement, with the values of the loops around it. */
    private record Placed(Statement statement, Bindings scope) {}

    private static void unroll(List<Statement> statements, Bindings scope, List<Placed> lines) {
        for (Statement statement : statements) {
            if (statement instanceof Statement.Block block) {
                block.scopes().in(scope).forEach(turn -> unroll(block.body(), (Bindings) turn, lines));
            } else {
                lines.add(new Placed(statement, scope));
            }
        }
    }

    private static boolean namesInitial(Declaration declaration) {
        return declaration instanceof Declaration.Setting setting
                && setting.keyword().text().equals("initial");
    }
}
