/** Proves requirements on slices of a model and on its stations' interfaces, without counting its states. */
package org.reachline.proof;
