# Helm values for prometheus-adapter, which serves the metric that kubernetes-engines.yaml scales on.
# A Kubernetes label cannot hold a model's name such as Qwen/Qwen3-8B, so the rule names the model.
rules:
  default: false
  external:
    - seriesQuery: quillpath_saturation{model="Qwen/Qwen3-8B"}
      resources: {namespaced: false}
      name: {as: engine_saturation}
      # Every router reports the whole cluster, so their figures must not be summed.
      metricsQuery: max(avg_over_time(quillpath_saturation{model="Qwen/Qwen3-8B"}[1m]))
