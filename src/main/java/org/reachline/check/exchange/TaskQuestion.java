package org.reachline.check.exchange;

import org.reachline.model.Claim;

/** A claim, in the indexes of the task that it is put to. */
public record TaskQuestion(QuestionSetting setting, Claim claim) {}
