apiVersion: v2
name: quillpath
description: A prefix-aware request router and tiered KV cache in front of vLLM, SGLang and llama.cpp
type: application
version: 0.3.0
appVersion: 0.3.0
# For the sleep of a preStop hook.
kubeVersion: ">=1.30.0-0"
