package org.reachline.check.comparison;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.List;
import org.reachline.decide.KeepLoss;
import org.reachline.model.Instance;
import org.reachline.model.Place;
import org.reachline.model.language.ControllerSettings;

/**
 * One instance of a controller, with the places that show its variables.
 *
 * @param byVariable has none for a variable that the net does not store under its name
 */
record RangedPlaces(
        int configuration, Instance instance, ControllerSettings settings, ListMultimap<String, Integer> byVariable) {
    static List<RangedPlaces> in(CheckedModel side) {
        List<RangedPlaces> all = new ArrayList<>();
        for (String where : side.controllers.isEmpty() ? List.<String>of() : side.names()) {
            List<Place> places = side.nets().get(side.indexOf(where)).places();
            for (Instance instance : side.assumed(where).instances.values()) {
                ControllerSettings settings = side.controllers.get(instance.module());
                if (settings != null) {
                    all.add(new RangedPlaces(
                            side.indexOf(where),
                            instance,
                            settings,
                            Multimaps.index(
                                    KeepLoss.placesOf(instance).toList(),
                                    place -> places.get(place)
                                            .name()
                                            .substring(instance.path().length() + 1)
                                            .replaceFirst("[=\\[].*", ""))));
                }
            }
        }
        return all;
    }
}
