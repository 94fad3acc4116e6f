package org.reachline.model.language.iec;

import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.ClockUnit;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.iec.files.BlockOptions;
import org.reachline.model.language.iec.files.TypeFiles;
import org.reachline.model.language.iec.files.XmlNode;
import org.reachline.model.language.iec.net.ControllerNet;
import org.reachline.model.language.iec.network.Controller;
import org.reachline.model.language.iec.run.Behaviour;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.StValue;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.NameScan;
import org.reachline.model.language.syntax.Numeral;
import org.reachline.model.language.syntax.SizeUses;
import org.reachline.model.language.syntax.Statement;
import org.reachline.model.language.text.Allowance;

/** Turns a file of IEC 61499 into statements of the model language, or throws {@link ModelException}. Use once. */
public final class BlockReader {
    private static final String CONFIGURATION = "main";

    private final Controller controller;
    private final Name name;
    private final Set<String> instances;
    private final Set<String> mentioned;

    /** A variable that no reaction looks at, or an event within, is only kept if the model's texts name it. */
    public BlockReader(XmlNode file, TypeFiles types, BlockOptions options, NameScan names) {
        controller = Controller.of(file, types, options);
        name = new Name(controller.name(), controller.location());
        instances =
                Sets.union(names.instancesOf(name.text()), Set.of(name.text())).immutableCopy();
        mentioned = names.membersOf(instances);
    }

    /** Returns a module with ports, for a model with a unit. */
    public List<Statement> asModule(@Nullable ClockUnit unit) {
        return module(behaviour(true), true, unit);
    }

    /** Returns a whole model, in which the environment may do anything. Its unit is the longest that all timers fit. */
    public List<Statement> asModel() {
        Behaviour behaviour = behaviour(false);
        long millis = behaviour.values().entrySet().stream()
                .filter(cell -> cell.getKey().kind == Cell.Kind.TIMER)
                .flatMap(cell -> cell.getValue().stream())
                .mapToLong(value -> ((StValue.Known) value).number())
                .reduce(0, LongMath::gcd);
        ClockUnit unit = new ClockUnit(LongMath.saturatedMultiply(Math.max(1, millis), 1_000));
        Name configuration = new Name(CONFIGURATION, name.location());
        List<Declaration> lines = new ArrayList<>(List.of(
                new Declaration.Configuration(configuration, null, List.of(new Member.Instance(name, name, List.of()))),
                new Declaration.Allow(new Name(Allowance.DEADLOCK.word(), name.location()), configuration)));
        // A controller without a plant only answers, and its environment takes no time.
        Stream.of(Allowance.NO_STANDSTILL, Allowance.ZERO_TIME_CYCLE)
                .forEach(what -> lines.add(new Declaration.Allow(new Name(what.word(), name.location()), null)));
        List<Statement> statements = new ArrayList<>(module(behaviour, false, unit));
        statements.add(new Statement.Unit(name, unit));
        statements.add(new Statement.Plain(_ -> lines, true));
        return statements;
    }

    private Behaviour behaviour(boolean hasPlant) {
        return Behaviour.of(controller, hasPlant, ControllerNet.observed(controller, hasPlant, mentioned));
    }

    private List<Statement> module(Behaviour behaviour, boolean hasPlant, @Nullable ClockUnit unit) {
        ControllerNet.Written net = new ControllerNet(
                        controller,
                        behaviour,
                        hasPlant,
                        millis -> Numeral.ofTime(millis + "ms", unit, name.location()),
                        mentioned)
                .write();
        return List.of(
                new Statement.ModuleType(
                        name, List.of(), _ -> net.members(), List.of(), new SizeUses(Set.of(), List.of()), 1),
                new Statement.DottedNames(instances, net.groups()));
    }
}
