# The scenarios on new seeds
