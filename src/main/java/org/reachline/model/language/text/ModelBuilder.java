package org.reachline.model.language.text;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Interners;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.reachline.model.ClaimScope;
import org.reachline.model.ClockUnit;
import org.reachline.model.Configuration;
import org.reachline.model.DeclaredTransition;
import org.reachline.model.Diagram;
import org.reachline.model.Location;
import org.reachline.model.Model;
import org.reachline.model.Property;
import org.reachline.model.ReactionNames;
import org.reachline.model.Rules;
import org.reachline.model.Switch;
import org.reachline.model.language.diagnostic.Excerpts;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.LimitedTotal;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.diagnostic.Spelling;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Numeral;
import org.reachline.model.language.syntax.Reference;

/** Gathers the declarations of all files, then checks and flattens them. Use once. */
public final class ModelBuilder {
    private final Namespace<MemberBlock> modules = new Namespace<>("module");
    private final List<Declaration.ModuleType> declaredModules = new ArrayList<>();
    private final Namespace<Declaration.Configuration> configurations = new Namespace<>("configuration");
    private final Namespace<Declaration.Switch> switches = new Namespace<>("switch");
    private final Namespace<Declaration.Property> properties = new Namespace<>("property");
    private final Settings settings = new Settings();
    private final Constants constants = new Constants();
    private final Inheritance inheritance = new Inheritance(constants);
    private final List<Declaration.Allow> allows = new ArrayList<>();
    private final List<Declaration.Deny> denials = new ArrayList<>();
    private final List<Declaration.Fairness> fairness = new ArrayList<>();
    private final List<Assumption> assumptions = new ArrayList<>();
    private final List<OpenInput> openInputs = new ArrayList<>();

    /** For each configuration. */
    private final List<Signals> wirings = new ArrayList<>();

    private final List<UnkeptInstance> unkeptInstances = new ArrayList<>();
    private final List<RequiredEvent> requiredEvents = new ArrayList<>();
    private final LimitedTotal budget = new LimitedTotal(Limit.ELEMENTS);
    private final EventReceivers receivers = new EventReceivers(budget);
    private final Set<DeclaredTransition> mayNeverFire = new HashSet<>();
    private Namespace<MemberBlock> resolvedConfigurations = new Namespace<>("configuration");
    private @Nullable ClockUnit unit;

    public void add(Declaration declaration) {
        switch (declaration) {
            case Declaration.ModuleType module -> declaredModules.add(module);
            case Declaration.Configuration configuration -> configurations.declare(configuration.name(), configuration);
            case Declaration.Switch change -> switches.declare(change.name(), change);
            case Declaration.Setting setting -> settings.declare(setting);
            case Declaration.Constant constant -> constants.declare(constant);
            case Declaration.Allow allow -> allows.add(allow);
            case Declaration.Deny deny -> denials.add(deny);
            case Declaration.Property property -> properties.declare(property.name(), property);
            case Declaration.Fairness line -> fairness.add(line);
            case Declaration.Unit stated -> unit = stated.unit();
        }
    }

    /** Returns the model. What else its text shows can be asked afterwards. */
    public Model build(String mainFile) {
        constants.resolve();
        Constants ofModules = constants.forModules(configurations.values());
        declaredModules.forEach(
                module -> modules.declare(module.name(), new MemberBlock(module.name(), module.members(), ofModules)));
        Rules rules = settings.rules();
        Namespace<MemberBlock> blocks = checkedConfigurations();
        resolvedConfigurations = blocks;
        if (blocks.size() == 0) {
            throw new ModelException(new Location(mainFile, 1, 1), "the model has no configuration");
        }
        Namespace<InstanceScope> roots = new Namespace<>("configuration");
        List<Configuration> nets = new ArrayList<>();
        for (MemberBlock block : blocks.values()) {
            InstanceScope root = new InstanceScope(modules, block, budget);
            Signals signals = new Signals(root, budget);
            openInputs.addAll(signals.openInputs(nets.size()));
            requiredEvents.addAll(receivers.in(nets.size(), root, signals));
            roots.declare(block.name, root);
            root.forEach(this::noteIdleTransitions);
            wirings.add(signals);
            nets.add(new Flattener(root, signals).flatten());
        }
        Switches flattener = new Switches(modules, roots, wirings, budget, Interners.newStrongInterner());
        List<Switch> changes = new ArrayList<>();
        for (Declaration.Switch declared : switches.values()) {
            changes.add(flattener.flatten(declared));
            UnitChecker.checkCounts(declared.guard().operands(), roots.get(declared.source()).constants);
            unkeptInstances.addAll(flattener.unkept(declared, changes.getLast()));
        }
        return new Model(nets, changes, rules, settings.initial(blocks), unit);
    }

    /** Draws a module, or else a configuration. The model must be {@link #build built}. */
    public Diagram diagram(boolean ofModule, String name, String mainFile) {
        Namespace<MemberBlock> blocks = ofModule ? modules : resolvedConfigurations;
        // A module that loops or constants have shaped in several ways has a name for each, such as Drive(jams=1).
        List<String> matches = blocks.names().contains(name)
                ? List.of(name)
                : blocks.names().stream()
                        .filter(other -> other.startsWith(name + "(") || other.startsWith(name + "["))
                        .toList();
        if (matches.size() != 1) {
            throw new ModelException(
                    mainFile,
                    matches.isEmpty()
                            ? "the model has no %s '%s'%s"
                                    .formatted(
                                            ofModule ? "module" : "configuration",
                                            Excerpts.of(name, Limit.NAME_LENGTH.maximum()),
                                            Spelling.suggestion(name, blocks.names()))
                            : "'%s' has %s forms; name one, such as '%s' or '%s'"
                                    .formatted(name, matches.size(), matches.getFirst(), matches.getLast()));
        }
        return new BlockDiagram(blocks.find(matches.getFirst()).orElseThrow(), modules, unit).draw();
    }

    private void noteIdleTransitions(InstanceScope scope) {
        for (Name name : scope.block.mayNeverFire) {
            mayNeverFire.add(new DeclaredTransition(scope.prefix + name.text(), scope.block.name.text()));
        }
    }

    /**
     * Returns the properties that tasks judge: {@code fair_path_exists} and the model's own. A query takes the place of those and comes
     * first, and {@code fair_path_exists} follows if fairness bears on it.
     */
    public List<Property> properties(Model model, Declaration.@Nullable Property query) {
        PropertyResolver resolver = new PropertyResolver(model, constants, wirings);
        FairnessResolver lines = new FairnessResolver(model, wirings, fairness, resolver);
        ClaimScope scope = lines.scope();
        List<Property> all = new ArrayList<>();
        properties.values().forEach(declared -> all.add(resolver.resolve(declared, scope)));

        if (unit != null) {
            properties.values().forEach(declared -> UnitChecker.check(declared, constants));
        }
        List<Declaration.Allow> waivers =
                allows.stream().filter(FindingRules::waivesProperty).toList();
        all.addAll(new LocalProperties(model, wirings, waivers).resolve(scope));
        assumptions.addAll(lines.assumptions());
        waivers.forEach(waiver -> assumptions.add(new Assumption(
                "allow " + waiver.name().text(),
                requireNonNull(waiver.configuration()).text())));
        if (findingRules().denied().contains(Allowance.NEVER_FIRES)) {
            mayNeverFire.stream()
                    .filter(transition -> !ReactionNames.isGenerated(transition.path()))
                    .map(transition -> "allow never_fires for " + transition.path())
                    .distinct()
                    .sorted()
                    .forEach(line -> assumptions.add(new Assumption(line, null)));
        }
        if (query == null) {
            all.addAll(0, lines.fairPathExists(findingRules(), all));
            return all;
        }
        List<Property> asked = new ArrayList<>(List.of(resolver.query(query, scope)));
        if (unit != null) {
            UnitChecker.check(query, constants);
        }
        if (asked.getFirst().claim().scope().hasFairness()) {
            asked.addAll(lines.fairPathExists(findingRules(), asked));
        }
        return asked;
    }

    /** They are known once the {@link #properties} are. */
    public List<Assumption> assumptions() {
        return assumptions;
    }

    public List<OutputReading> outputReadings() {
        Set<OutputReading> readings = new LinkedHashSet<>();
        for (Declaration.Property property : properties.values()) {
            for (Reference path : Iterables.filter(property.operands().toList(), Reference.class)) {
                for (int index = 0; index < wirings.size(); index++) {
                    wirings.get(index)
                            .reading(property.name().text(), index, ConfigurationNames.unquoted(path))
                            .ifPresent(readings::add);
                }
            }
        }
        return List.copyOf(readings);
    }

    public List<OpenInput> openInputs() {
        return openInputs;
    }

    public List<RequiredEvent> requiredEvents() {
        return requiredEvents;
    }

    public List<UnkeptInstance> unkeptInstances() {
        return unkeptInstances;
    }

    public List<DroppedInvariant> droppedInvariants() {
        return inheritance.droppedInvariants();
    }

    public Map<String, String> bases() {
        Map<String, String> bases = new HashMap<>();
        for (Declaration.Configuration configuration : configurations.values()) {
            Name base = configuration.base();
            if (base != null) {
                bases.put(configuration.name().text(), base.text());
            }
        }
        return bases;
    }

    public Map<String, Long> guardHashes() {
        return modules.values().stream()
                .filter(module ->
                        module.inputs.values().stream().anyMatch(input -> input.signal() == Member.Signal.CONDITION))
                .collect(Collectors.toMap(module -> module.name.text(), MemberBlock::guardHash));
    }

    public FindingRules findingRules() {
        return FindingRules.of(allows, denials, mayNeverFire, configurations);
    }

    private Namespace<MemberBlock> checkedConfigurations() {
        Hierarchy hierarchy = new Hierarchy(modules);
        NumberChecker numbers = new NumberChecker(modules, unit);
        UnitChecker units = new UnitChecker(modules);
        Consumer<MemberBlock> check = block -> {
            new BlockChecker(modules, block).check();
            numbers.check(block);
            if (unit != null) {
                units.check(block);
            }
        };
        hierarchy.partsFirst().forEach(check);
        return inheritance.resolve(configurations, configuration -> {
            hierarchy.admit(configuration, budget);
            check.accept(configuration);
        });
    }

    /** Returns the names of those of a model's constants that are numbers, and no times. */
    public static Set<String> bareNumbersAmong(List<Declaration.Constant> declared) {
        Constants constants = new Constants();
        declared.forEach(constants::declare);
        constants.resolve();
        return declared.stream()
                .map(Declaration.Constant::name)
                .filter(name -> constants.dimension(name) == Numeral.Dimension.COUNT)
                .map(Name::text)
                .collect(Collectors.toSet());
    }
}
