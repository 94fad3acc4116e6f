package org.reachline.generate.plant;

/**
 * One stop on a part's route.
 *
 * @param setting the module's argument: a cycle time, or a number of parts
 * @param visit which stop at this instance it is, from 1, where a route comes by several times; otherwise 0
 */
public record Stage(String instance, String module, int setting, int visit) {
    public Stage withSetting(int changed) {
        return new Stage(instance, module, changed, visit);
    }

    public Stage withVisit(int changed) {
        return new Stage(instance, module, setting, changed);
    }
}
