package org.reachline.cluster;

import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;

/**
 * A request to check one model.
 *
 * @param key is chosen by the client; all of an owner's submissions with one key make one job
 * @param owner the user, for sharing the cluster fairly
 * @param model what the result calls the model
 */
public record Submission(String key, String owner, String model, Sources sources, CheckOptions options) {}
