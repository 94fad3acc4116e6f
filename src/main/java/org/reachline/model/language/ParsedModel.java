package org.reachline.model.language;

import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.reachline.model.Model;
import org.reachline.model.Property;
import org.reachline.model.language.pnml.UnreadToolData;
import org.reachline.model.language.text.Assumption;
import org.reachline.model.language.text.DroppedInvariant;
import org.reachline.model.language.text.FindingRules;
import org.reachline.model.language.text.IdleLine;
import org.reachline.model.language.text.OpenInput;
import org.reachline.model.language.text.OutputReading;
import org.reachline.model.language.text.RequiredEvent;
import org.reachline.model.language.text.UnkeptInstance;

/**
 * A model, with what only its text shows.
 *
 * @param bases the configuration that each extends, by name
 * @param guardHashes for each module with a condition input, a hash of its guards as written
 * @param properties those that tasks judge. A local one comes once for each configuration that has it and does not waive it.
 */
public record ParsedModel(
        Model model,
        List<OpenInput> openInputs,
        List<RequiredEvent> requiredEvents,
        List<UnkeptInstance> unkeptInstances,
        List<DroppedInvariant> droppedInvariants,
        Map<String, String> bases,
        Map<String, Long> guardHashes,
        FindingRules findingRules,
        List<Property> properties,
        List<OutputReading> outputReadings,
        List<Assumption> assumptions,
        List<IdleLine> idleLines,
        List<UnreadToolData> unreadToolData) {
    public ParsedModel {
        assumptions = List.copyOf(assumptions);
        openInputs = List.copyOf(openInputs);
        requiredEvents = List.copyOf(requiredEvents);
        unkeptInstances = List.copyOf(unkeptInstances);
        droppedInvariants = List.copyOf(droppedInvariants);
        bases = Map.copyOf(bases);
    }

    /** Returns it with only those properties that a test accepts. */
    public ParsedModel withProperties(Predicate<Property> kept) {
        return asking(findingRules, properties.stream().filter(kept).toList());
    }

    /** Returns the same plant under other rules, and with other properties. */
    public ParsedModel asking(FindingRules rules, List<Property> others) {
        return new ParsedModel(
                model,
                openInputs,
                requiredEvents,
                unkeptInstances,
                droppedInvariants,
                bases,
                guardHashes,
                rules,
                others,
                outputReadings,
                assumptions,
                idleLines,
                unreadToolData);
    }

    public ParsedModel(Model model, List<Property> properties) {
        this(model, properties, List.of());
    }

    ParsedModel(Model model, List<Property> properties, List<UnreadToolData> unreadToolData) {
        this(
                model,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                Map.of(),
                Map.of(),
                FindingRules.DEFAULT,
                properties,
                List.of(),
                List.of(),
                List.of(),
                unreadToolData);
    }
}
